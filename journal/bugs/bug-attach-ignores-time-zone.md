# An ALTER TABLE attached to a migration with the same text but another meaning

A model that tested migrations sent the text of an unfinished migration from a session with another time zone and default database.
The statement succeeded, but its `TIMESTAMP` values were five hours off, or its table was renamed in the other database.

A statement attached if its table and text were equal.

`StatementEquivalence` now also requires the same resolved table name, and the same time zone unless the change cannot depend on it. Any other
statement with that text gets error 3572. Queuing it was tried first, but it then succeeded on values that the other zone had converted.
Comparing zone and database alone was rejected, because a repeated `ADD KEY` from another session
would then fail. `migration start --id` already compared the database, and always uses UTC, so apply is unchanged.

`StatementEquivalenceTest` failed with the old comparison. `AlterStatementIT` gained a test of the error.
