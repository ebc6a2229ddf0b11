# Each `ALTER TABLE` loaded every change that had overtaken a build

**Found by** a model that tested the fixes of [the memory of builds](../build-memory.md): `overtaking-history-exhausts-heap`.

**Symptom.** During a postponed build of a table with 13 MB of definition, the 42nd `SET DEFAULT` ended the primary, and then its successor, with `OutOfMemoryError`.

**Cause.** [The check for overtaking changes](bug-attach-ignores-overtaking-change.md) held all their whole records, which undid [the summaries](bug-finished-migrations-exhaust-heap.md).

**Fix.** The check runs only if an unfinished migration has the same text. It loads one plan, and each abbreviated statement only while it uses it.

**Test.** `MigrationsTest.loadsAnOvertakingChangeOnlyAtTheAccessToItsLongStatement`.
