# Migration and operation promises that looked weaker

A model followed the entries of [the review](test-change-review-0.2.0.md), and the contradictions in the manual, that concern migrations and the operator's commands.
It restored two promises: [any combination of changes](../bugs/bug-combined-changes-refused.md), and [at most 1 s for a second write hold](../bugs/bug-write-hold-doubles.md).
The verdicts below come from reading the code and the earlier manuals, not from runs.

| Promise | Verdict |
|---|---|
| A rewrite needs at most twice the table | No bound by the old size exists. The new table alone can be larger: a stored column, a padded `BINARY` or further indexes add any amount, and another key order can compress worse. The dry run and error 1021 use the real estimate. Compressed sort runs would lower the need, and were not built. |
| Earlier transactions get 1213 at a cut-over; `revert` is refused after a dropped column | The product has the stronger side of both: transactions survive a metadata change, and a generated column is computed again. |
| A migration rolls back when a majority's builds fail | It still does. Doing so at once [contradicts](../bugs/bug-read-error-discards-build.md) the promise that a build continues after an I/O error. |
| An identical statement attaches | In another time zone or database the same text is [another change](../bugs/bug-attach-ignores-time-zone.md), so attaching would report a result that the table does not get. |
| A queued migration runs | After a rename its table name does not exist, and MySQL's waiting statement gets error 1146 too. |
| Row numbers exceed no limit, and a numbering aborts nothing | The number is part of the new row. A lock that is never released would otherwise [keep the migration from finishing](../bugs/bug-locked-row-stalls-numbering.md). |
| Rollouts do not wait for each other, and need no coordinator for a control | Groups would [apply them in different orders](../bugs/bug-rollouts-of-one-table-reordered.md), and a control [would miss the groups that have not started](../bugs/bug-rollout-control-without-coordinator.md). |
| No primary is on a drained node | The manuals promised that only for the return of `drain`. A drained node still votes, and after a further failure it can be the only node that is able to serve. Ranking it lower needs the mark in the replication protocol, and was not tried. |
| No zone has half of a group | The manual of 0.1.0 already describes editing the file that way, with a warning. Refusing such a file would stop those clusters at their upgrade, and forbid replacing the nodes of a lost zone, since two zones cannot satisfy the rule. |
| Exit code 4 means an unknown outcome: check, then repeat | That advice holds for both further uses. An incomplete check has no verdict, and a repeated rotation continues. The manual of 6b45cd6 gives scripts that code for the rotation. |
