# A keyless table under writes was never copied from a replica

**Found by** a model that tested the import.

**Cause.** Under `LOCK TABLES ... READ`, the import waited for the GTIDs in `gtid_owned`. The replica's applier owned one while it waited for that lock.

**Fix.** Under the lock, `gtid_executed` is enough: a writer releases its metadata lock only after its commit has added its GTID. The other callers
of `readVisibleGtids` hold no lock, so they wait only for as long as the source's transaction runs.

**Test.** `ReplicaSourceIT.copiesKeylessTableWhileAnotherSessionOwnsGtid`, which times out at 6b45cd6.
