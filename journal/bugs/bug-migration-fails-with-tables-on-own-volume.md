# No build worked with `tables/` on its own volume

**Found by** a model that tested storage faults: `storage/migration-fails-with-tables-on-own-volume`.

**Symptom.** Every rewrite, index build and validation rolled back with `Invalid cross-device link`. It had worked in 0.2.0.

**Cause.** A build hard-links the source's table files into `migrations/`, which was always below the data directory.

**Fix.** `DataDirectory` puts every directory that links or receives table files on the mount of the tables, and a start deletes those on the other mount.
A copy as a fallback was rejected: it would need the table's size on a volume that nothing measures.

**Tests.** `DirectoryLayoutIT`, whose `tables` case failed without the fix, and `NodeStorageTest.linksTableFilesIntoEveryWorkDirectory`.
