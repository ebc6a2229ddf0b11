# An import completed with truncated rows if the binary log had a filter

A model that tested clients found it.

With `binlog-do-db=shop` or any `binlog-ignore-db`, a source session ran `USE mysql; TRUNCATE shop.t`. `complete` succeeded, and the group kept the old rows.
MySQL filters rows by their table's database, but statements by the session's default database. The import refused only a filter that excludes its own
database, and `complete` compared only the definitions and the logged changes.

An omitted statement leaves no trace, not even a GTID. If the source has any filter, or had one at `start`, `complete` now compares every row between its
two checks that the source is read-only. That pass adds to the time without writes, and `start` warns of it. Refusing filters would have stopped imports that work.

`ImportFailureIT.findsTruncateThatBinaryLogOmits` shows it, and `completesWithFilteredBinaryLog` that such an import still completes.
