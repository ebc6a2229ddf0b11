# The promise check for 0.3.0

A model that wrote none of the features recorded clients under faults, and tried the new SQL against MySQL 8.4.

| Defect, now fixed | Test |
|---|---|
| `ADD COLUMN` that was sent before a rewrite had started [waited for its end](../overtaking.md) | `MigrationChangeIT` |
| `id / 3 * RANK() OVER w` differed in its last digit, because MySQL rounds the operands beside a window function | `windows.sql` |
| `UNION`, `DISTINCT` and arithmetic treated a date in a constructed document as a string; a condition beside an aggregate or window in a constructor was `true` for MySQL's 1. Both are error 1235. | `json-construction.sql` |
| A sum up to `UNBOUNDED FOLLOWING` was quadratic | `AnalyticQueryTest` |
| `SELECT c.id` without a table got error 1054 for MySQL's 1109 | `common-tables.sql` |
