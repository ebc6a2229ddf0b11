# An `ALTER TABLE` attached to a migration that an overtaking change had undone

**Found by** a model that tested migrations: `migration/attach-ignores-overtaking-change`.

**Symptom.** `MODIFY status ... DEFAULT '1'` ran, `SET DEFAULT 2` overtook it, and the first text succeeded again. The default stayed 2.

**Cause.** [The check for later changes](bug-attach-skips-later-migration.md) saw only unfinished migrations.

**Fix.** It also gets those that have overtaken the queue's head, and starts from the layout before the first of them. The running plan's source would not do:
it already has their columns, which hides that `ADD ... FIRST` undoes a position.

**Test.** Both cases of `AlterStatementIT.queuesTheTextOfAMigrationThatAnOvertakingOneUndoes` failed without the fix.

**Limit.** An overtaking change is forgotten once 1,000 later migrations have replaced its record.
