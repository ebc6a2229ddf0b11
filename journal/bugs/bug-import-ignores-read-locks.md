# The holder of a read lock saw an import's writes

A model that tested clients found it.

An import writes past the SQL engine's locks. A session with `LOCK TABLES t READ` or `FLUSH TABLES WITH READ LOCK` on the primary saw new rows, so a `mysqldump`
of an unfinished import could mix states.

The holder now reads one snapshot of each imported database (`ImportSnapshots`), whatever other tables it has locked. Making the import wait instead would
let a trial query stall it, and keep snapshots open on the source. Other sessions therefore still see new rows.

- The snapshot is taken with the lock. If the import starts later, or is within a large source transaction, the first read of its database takes it.
- A transaction whose own snapshot was opened under the global lock keeps it after `UNLOCK TABLES`, so that its reads stay repeatable.

`ImportFailureIT.showsOneStateUnderReadLocks`, `showsOneStateUnderGlobalReadLock` and `ImportLockTest` show it.

A model that tested this fix kept its lock across `import complete`. `FOR SHARE` and `INSERT ... SELECT`, which had been error 1044 until then, saw rows that a plain
read did not. They now read the snapshot; the session's lock makes row locks needless. A transaction under the global lock can outlast it and must not rely on a lock of an
outdated row, so it keeps getting 1044 until `UNLOCK TABLES`. Five cases of `ImportLockTest` failed without that.
