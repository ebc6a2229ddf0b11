# With autocommit=0, an ALTER TABLE after a SELECT did not survive a failover

A model that tested the router ran a `SELECT` and a rewriting `ALTER TABLE` with PyMySQL's default `autocommit=0`, and
killed the primary during the copy. The client got 1180 while the migration completed. Inside `/*! ... */` the same
statement got 1213, which denies a change that was applied.

The implicit commit of a transaction without writes has no log entry and thus no result. The next primary therefore
reported a lost transaction before it looked for the migration. It also guessed from the first word of the text whether
the statement might have one.

A retry now first asks `DdlService.hasMigration`. A migration proves that the implicit commit succeeded, and the statement
waits for it. Without one, the statement had no effect, and its errors are definite. The guess is removed from
`StatementScanner`, as is `isRollback`, which nothing used any more; their cases left `StatementScannerTest` and `DecoderFuzzTest`.

`RouterConnectionResetIT.recoversMigrationThatFollowsReadOnlyTransaction` failed without the fix.
`RelaySessionTest.endsSessionInsteadOfDenyingEffectOfAbandonedMigration` now records its migration in `TestEngine`.
