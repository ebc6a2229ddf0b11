# A subquery on information_schema showed the old layout after the new one

**Found by** a model that tested replication and storage.

**Symptom.** `SELECT (SELECT ... FROM information_schema.columns)` and `SET @v = (...)` answered from the flushed catalog of a restarted replica,
and on a deposed primary.

**Cause.** The read check depended on the form of the statement: an outer `FROM`.

**Fix.** `Execution.readSystemTable` confirms the read itself. `USE` of an absent database confirms it before it reports 1049.
`SELECT 1` and plain `SET` stay unchecked, so that connections can be set up.

**Tests.** `ReadRefusalTest.refusesCatalogReadOnUnreadableReplica` and `refusesCatalogReadOnIsolatedPrimary`, which fail at 6b45cd6.
