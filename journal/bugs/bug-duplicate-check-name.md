# Two tables got one `CHECK` name

**Found** by a model that tested the core.

**Symptom.** While a migration added a named constraint, `CREATE TABLE` took the same name. Every later `ALTER TABLE` of either table then got error 3822.

**Cause.** Names were checked only against the catalog, and the schema lock ends when a migration is submitted.

**Fix.** `CREATE TABLE`, `RENAME TABLE`, migrations and reverts also check the layouts that running migrations build. Failing at the cut-over was rejected, because it would discard
a long build. A migration checks only the names that it introduces, so a duplicate that already exists blocks no other change.

**Concurrent starts.** A migration that starts from the queue or by a command reserved its names a commit's time after they were checked, and four concurrent commands gave one name
to four tables. A start that introduces a name is now planned and committed under the schema lock, as a SQL statement is. Other starts take no lock.
`AlterStatementIT.givesACheckNameToOnlyOneOfSeveralConcurrentMigrations` failed without that, in both ways of starting.

**Test.** `AlterStatementIT.reservesTheCheckNamesOfARunningMigration` failed without the fix.

A model that tested the fix found that a swap with the migrating table got 3822 instead of 3572. The reservation of a table that the statement renames no longer counts; the same test checks that.
