# A multi-row upsert overwrote an unrelated row

A model that compared the SQL engine with MySQL found it.

`INSERT ... VALUES (NULL, 'ann'), (NULL, 'eve') ON DUPLICATE KEY UPDATE id = VALUES(id), ...` succeeded, but Ann's row became Eve's.
`IdGenerator` advances only when a row is inserted. The update stored the generated id without consuming it, so the next row got the
same id, conflicted on the primary key and updated that row.

`Insertion.updateDuplicate` now reports each id that the update clause assigns to `IdGenerator.recordUpdatedId`. The row's own generated
id is consumed. Another id of the statement's reservation is error 1869, as in MySQL, which also gives that error for `id = id` on a row
that the same statement inserted. If the row had an explicit id, the generator skips the assigned one.

`generated-ids.sql`, whose replies were recorded from MySQL 8.4, shows it in `RecordedStatementTest`, and failed without the fix.
