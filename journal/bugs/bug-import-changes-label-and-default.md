# An import changed an ENUM label and a dropped default

**Found by** a model that tested clients and connectors.

| Symptom | Cause | Fix |
|---|---|---|
| The label `x'c3a9'` of an `ascii` `ENUM` became `??`, and no comparison noticed. | MySQL prints `?` for such a byte, also in `information_schema`, and rows are compared by index. | `start` refuses a label with `?` in `ascii`, as it did in `utf8mb4`. A true `?` cannot be told apart; convert that column to `latin1` first. |
| After `ALTER COLUMN n DROP DEFAULT`, an insert without `n` stored NULL, where the source gives 1364. | `SHOW CREATE TABLE` prints `n int`, which as a statement means `DEFAULT NULL`. | `CreateTable.restoreDroppedDefaults` reads the missing clause as a dropped default. |

**Tests.** `ImportFailureIT.listsEveryObstacleBeforeChangingAnything` and `keepsColumnWithoutDefault`.

**Remaining.** A `TEXT` or `BLOB` column is printed alike in both cases, and still gets the default NULL. No stored value changes. Only a query of `DEFAULT(column)` shows the difference, and an import's stored schema has no field for it.
