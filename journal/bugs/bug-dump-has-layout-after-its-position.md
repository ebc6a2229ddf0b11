# A dump paired its position with a later layout

A model that tested the connectors found it with `connectors/dump-has-layout-after-its-position`. A column was moved while `mysqldump` read an earlier table. The dump had the new
layout and the old `gtid_purged`, so its replica applied row events of the old layout and swapped two columns.

**Cause.** `SHOW` statements read the current catalog. [The earlier fix](bug-dump-mixes-layouts.md) compared a read only with what was shown, not with the position.
A table that was created, dropped or renamed before `SHOW TABLES`, and an added index, were wrong in the same way.

**Fix.** Under a consistent snapshot of an account that may read the binary log, `SHOW` and `information_schema` use that snapshot's catalog. `SHOW CREATE TABLE` gets 1412 if the
columns have changed since. Printing the old columns and failing only the read was rejected, because another connection of a parallel dump may do the read.
Other accounts have no position, and keep the current catalog.

**Cost.** Such a dump fails after a change of columns, as on MySQL.

**Still open.** In a parallel dump, a change between one connection's `SHOW CREATE TABLE` and another's `SELECT *` is not detected. This was reasoned about, not run.

**Test.** `BinlogSnapshotTest`.
