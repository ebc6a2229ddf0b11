# A keyspace creation on a full disk stopped the node

**Found** by a model that tested the core.

**Symptom.** Four disks were full for 3 s during a `CREATE TABLE`. A later one stopped all four nodes with "Column family already exists".

**Cause.** RocksDB creates column families one by one and then writes its OPTIONS file. If a step fails, its Java API discards the
handles of those that exist, and has no call to open them. A creation on the apply thread also did not wait for space. A drop that
failed in the same way left dropped keyspaces registered, and could not be repeated.

**Fix.** `ColumnFamilies` creates them through the C API of the same library, which returns the handles with the error. A failure of
only the OPTIONS file is ignored, because the store never reads it. A drop accepts handles that are already dropped. Apply waits for
space as it does for a write.

**Cost.** The code depends on the first field of three C structs and on a package-private constructor, which an upgrade of RocksDB must
keep. Every test that creates a table exercises them. The option `fail_if_options_file_error` would avoid a part of this, but RocksDB
11.8.1 has only its Java declaration.

**Tests.** The three cases of `OptionsFileFailureTest` and `DiskFaultIT.replicaCreatesKeyspacesOnceItsDiskHasSpace` failed without the fix.
