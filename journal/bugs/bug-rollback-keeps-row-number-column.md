# A rolled-back numbering leaves its hidden column

Partly open. A model that reviewed the history noted that the row number column stays after a rollback, until the table's next cut-over.

**Fixed.** The number counted against the row size limit. A row that had rolled the migration back for its size could no longer be updated, and during the migration
such a write failed with 1118 instead of stopping the migration. A client's row that has no space for a number is now stored without one. The numbering, or the build, then
rolls the migration back. `MigrationStartTest.keepsTheRowSizeLimitOfClientsInATableWithRowNumbers` failed without the fix; it shares its setup with an existing test of that class.

**Fixed later.** Each row that was written after the rollback still took a number, so rows that came and went left gaps in a retry, and could exhaust its column. A write now takes one
only while the table has an unfinished migration. That is safe, because a retry drains the writers and then scans every row. `RowNumberingIT.usesNoNumberBetweenARollbackAndItsRetry` failed without the fix.

**Open.** A numbered row keeps its number, of at most 9 bytes, which no statement sees. Removing the column contradicts the promise that a retry keeps the numbers that were
given, which `RowNumberingIT.keepsTheNumbersOfUpdatedRowsAcrossARetry` now tests. Any rolled-back migration can be retried, and an update writes only the columns of the current
layout, so it would erase its row's number. A retry that restored the column would then leave a gap for each updated row, and one that started anew would repeat hours of work.

Any later `ALTER TABLE` removes the column. `StoredMigrationsTest.removesTheRowNumberColumnAtARollback` is the expected failure.
