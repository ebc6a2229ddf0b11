# A keyspace creation that returned no handle stops the node later

**Found** by a model that tested storage. The script is `storage/failed-keyspace-creation-stops-node-later`.

**Symptom.** A node could open no file for 2 s while it created spare keyspaces. A later `CREATE TABLE` stopped it with "Column family already exists". A restart repairs it.

**Cause.** RocksDB records a column family in its MANIFEST and then opens the directory. If that fails it returns no handle, which [the earlier fix](bug-failed-keyspace-creation-stops-node.md) relies on.

**Open.** No fix was tried. The column family cannot be opened or dropped without a handle, so a fix must reopen the database or give the keyspace another name.

**Test.** `OptionsFileFailureTest.opensAKeyspaceWhoseCreationReturnedNoHandle` is the expected failure. It creates that state by closing a handle.
