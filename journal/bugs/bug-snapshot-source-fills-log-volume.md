# A snapshot's source filled the volume of its log

**Found by** a model that tested storage faults: `storage/snapshot-source-fills-log-volume`.

**Symptom.** With `tables/` on its own volume, each source in turn copied its tables to the log's volume until that was full. The replica never returned.

**Cause.** `snapshot-outgoing/` was below the data directory, and `CheckpointWriter` copied the files that it could not link. The copy that a repair keeps did the same.

**Fix.** Both are on the [mount of the tables](bug-migration-fails-with-tables-on-own-volume.md), and the fallback is deleted. Tables that return from `quarantine/`
leave a repair's copies there. A node's status reports the fuller of its two volumes; it had reported the data directory's.

**Tests.** `DirectoryLayoutIT`, and two new cases of `NodeStorageTest`.
