# A rolled-back numbering leaves its hidden column

Open. A model that reviewed the history noted that the row number column stays after a rollback, until the table's next cut-over. Statements do not
see it, but each written row gets a number, which takes a few bytes and counts against the row size limit.

No fix was tried. Removing the column changes the layout, so it needs a write hold and aborts open transactions, which a rollback never does today.
It also needs a log entry without an unfinished migration, and a retry would lose the numbers that were given.

Any later `ALTER TABLE` removes the column. `StoredMigrationsTest.removesTheRowNumberColumnAtARollback` is the expected failure.
