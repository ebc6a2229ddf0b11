# The history of migrations filled every node's heap

A model that tested the limits changed a default of a table with two `ENUM`s of 10,000 labels 214 times
(`limits/finished-migrations-exhaust-heap`). The nodes exited with `OutOfMemoryError`, and could not start again.

Each of the last 1,000 migrations stayed in the heap with its statement and two decoded definitions, and a start read all their
records at once.

A finished migration now keeps only a summary, and `Migrations.findById` reads its record. A start and a restore read one record at
a time. The records are unchanged. A hash of the target's columns tells a listing which migrations cannot be reverted, so that it
need not read them all. A listing abbreviates the older long statements once the newer ones exceed 2 MiB.

`MigrationMemoryIT.retainsTheLongestHistoryOfALargeDefinition` and
`StoredMigrationsTest.retainsOnlyTheSummaryOfAFinishedMigration` show it.
