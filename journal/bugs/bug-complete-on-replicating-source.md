# import complete succeeded while the source still replicated

**Found by** a model that tested the import.

**Symptom.** With a Group Replication secondary, or a replica whose applier alone was stopped, the import completed without the primary's last rows.

**Cause.** `SourceInspector.findWriteAccess` read only `Replica_SQL_Running`.

**Fix.** The source counts as replicating while either thread of a channel runs, while it has received transactions that it has not applied, and
while it is a member of a replication group. The check is repeated just before the tables open. A source with a configured group needs `SELECT` on
`performance_schema`, which the documented account has.

**Tests.** The two tests of completion in `ReplicaSourceIT`, which fail at 6b45cd6.
