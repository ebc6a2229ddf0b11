# Review of the changed tests of joins and eligibility

A model that wrote neither change read their diffs.

| Test | Change | Verdict |
|---|---|---|
| `JoinDifferentialIT` (825743ea) | The generator has limited derived tables in `IN` subqueries again. MySQL receives `- -column` there, so that it uses no automatic index. | Stricter. The double negation keeps the value of a signed integer, and Quorate receives the statement unchanged. |
| `ApplyLoopTest` (23810d28) | Asserts `isQueueFull()` at the same three points, instead of the readiness that follows from it | As strict, with `NodeEligibilityTest` for that readiness |
