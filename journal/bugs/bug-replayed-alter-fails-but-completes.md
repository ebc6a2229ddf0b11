# A replayed ALTER TABLE got 1205 or 1317, and its migration then cut over

A model that tested the router reset its connection during a copy, while another session held `LOCK TABLES ... READ`. The
replayed statement timed out behind that lock with 1205. A model that tested clients got 1317 with `KILL QUERY` in the same
wait. Both times the migration completed.

The statement waited for table locks before it looked up the migration of its earlier attempt.

Those waits now belong to the resolution of the table, which a statement with a migration skips (see
bug-truncate-and-drop-hit-renamed-table.md). It waits for the migration, and `KILL` cancels that. If a statement with a
migration fails before it gets there, whatever the error, `RelaySession` ends the session and the client gets 1180. Only
three error codes were treated so before.

`AlterStatementIT.keepsReplayedStatementWaitingBehindTableLockUntilKilled` shows it. It was written after the waits had
moved, so only the testers' scripts were seen to fail without the fix.
