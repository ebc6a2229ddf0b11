# The holder of a `READ` lock saw an import's writes

A model that tested clients found it.

An import writes past the SQL engine's locks. A session with `LOCK TABLES t READ` on the primary saw new rows, so a default `mysqldump` of an unfinished import
could mix states.

A session whose locks are all `READ` locks of imported tables now also reads one snapshot, as under `READ LOCAL` on a replica. Making the import wait instead would
let a trial query stall it, and keep snapshots open on the source. `FLUSH TABLES WITH READ LOCK` still does not stop an import.

`ImportFailureIT.showsOneStateUnderReadLocks` shows the fix, and `showsOneStateUnderGlobalReadLock` is the expected failure for the global lock, for which no fix was tried.
