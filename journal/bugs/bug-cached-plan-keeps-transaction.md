# A cached plan kept its first execution's transaction

**Found by** a model that tested the limits (`limits/cached-plan-keeps-transaction`).

**Symptom.** Thirteen updates of 40,000 rows, each in another table, ended a primary of 1 GiB with `OutOfMemoryError`.

**Cause.** `KeyRestriction` kept its analyzer, and through it the `Execution` with its literals, session and undo log. The cache weighed the entry at a few KB.

**Fix.** `KeyRestriction` keeps only its results. A walk of the object graphs of all recorded statements' plans found four more causes:

| Kept | Fix |
|---|---|
| The execution, through the `Binding` of `ROUND`, `ABS`, `RPAD`, JSON and time functions | `Binding.finishBinding` releases it, whichever evaluator captures the binding |
| An idle session's last transaction, after `SHOW CREATE TABLE` | `ShownTables` ends with the transaction |
| Tables' layouts: 91 KB for a parent of 100 children, weighed at 5 KB | They count in the cache's weight, but not for each execution |
| The definitions of dropped or changed tables | Outdated plans are removed after every 16 schema changes. Weighing definitions instead would have lowered the number of prepared statements. |

**Tests.** `RetainedMemoryTest`.
