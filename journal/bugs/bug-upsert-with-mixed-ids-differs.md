# An upsert that mixed explicit and generated ids updated an unrelated row

A model that tested the fix for multi-row upserts found it, and others reduced it with random statements against MySQL 8.4.

On a `TINYINT` key, `VALUES (NULL, 2), (127, 3), (NULL, 4) ON DUPLICATE KEY UPDATE ...` succeeded, and the last row updated row 127. MySQL
gives error 1467. `INSERT IGNORE` dropped that row, and `INSERT ... SELECT` did the same without any explicit id once it had generated the maximum.

The statement's next id was beyond the maximum, so `IdGenerator` made another reservation. The table's counter stops at the maximum, as in
InnoDB, and returned it again. The generator now fails before that reservation, for every kind of insert. It costs nothing.

An earlier fix made the generator skip only the ids that the update clause assigns, instead of all ids up to them.

`generated-ids.sql` shows both in `RecordedStatementTest` (tables `last_ids` and `mixed_ids`), and failed without the fixes.

## What still differs, and why

Of 500 random cases of three statements near the maximum, with increments, 124 differed before the fix and 66 after it. In 59 both the
increment and the maximum matter and Quorate fails: MySQL has another error, or it repeats an id. The other 7 follow from gaps, which MySQL does not specify.

| Statement | MySQL | Quorate |
|---|---|---|
| `(NULL, 2), (1, 3), (NULL, 4)` with `id = 3` | Generates 3 again and loses the last row; keeps it if each row has its own statement | Keeps it |
| `(NULL, 4), (4, 1), (NULL, 4), (NULL, 3)` with `id = 3` | Applies the third row to the unrelated row 3; error 1062 if each row has its own statement | Error 1869 |
| `INSERT IGNORE` after 126 with an increment of 2 | Generates 126 again and drops the row | Error 1264 |

Copying these would lose rows. The second was an expected failure that asserted MySQL's "4 rows affected"; `MysqlDifferenceTest` now asserts Quorate's
answer for all three.

If the first id that a statement generates is the maximum, and a row already has it, both servers update that row in an upsert. The script records that too.
