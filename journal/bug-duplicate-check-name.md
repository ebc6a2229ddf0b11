# Two tables got one `CHECK` name

**Found** by a model that tested the core.

**Symptom.** While a migration added a named constraint, `CREATE TABLE` took the same name. Every later `ALTER TABLE` of either table then got error 3822.

**Cause.** Names were checked only against the catalog, and the schema lock ends when a migration is submitted.

**Fix.** `CREATE TABLE`, `RENAME TABLE`, migrations and reverts also check the layouts that running migrations build. Failing at the cut-over was rejected, because it would discard
a long build. A migration checks only the names that it introduces, so a duplicate that already exists blocks no other change.

**Lead, not reproduced.** A migration that starts from the queue or by a command reserves its names once its entry is applied, a commit's time after they were checked.

**Test.** `AlterStatementIT.reservesTheCheckNamesOfARunningMigration` failed without the fix.

A model that tested the fix found that a swap with the migrating table got 3822 instead of 3572. The reservation of a table that the statement renames no longer counts; the same test checks that.
