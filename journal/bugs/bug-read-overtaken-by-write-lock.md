# A read could see the middle of a `LOCK TABLES ... WRITE` section

A model that read the SQL engine suspected it, and 35 s of load did not show it. Another model reproduced it with a hook.

A read first waits for the table's `WRITE` lock and then takes its snapshot. If its thread paused between the two, another session could take the lock and
commit the first half of a transfer, which the read then returned.

`WriteGate` counts the `WRITE` locks that have begun. A read that finds the count changed after its snapshot discards that and waits again, at the cost of
two volatile reads. The same loop covers an [imported transaction](bug-import-shows-part-of-transaction.md) that begins in that moment.

`TableLockTest.holdsReadThatWriteLockOvertakes` shows it through a new hook of `TestLog`, and failed without the fix.
