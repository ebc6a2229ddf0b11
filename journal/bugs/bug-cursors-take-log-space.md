# Cursors could take the space of the log

**Found by** a model that tested the router, by reading. It was not reproduced on a node.

**Symptom.** If the temporary directory and the log share a file system, open cursors can fill it. The log then waits, and a primary steps down.

**Cause.** A connection may have 32 cursors of 1 GiB each, and nothing bounded their total.

**Fix.** A cursor gets error 1021 if its file would leave less than an eighth of the small profile's reserve free. A higher threshold would
keep inserts working beside such cursors, but refuse cursors on a full disk, where reads must work.

**Cost.** Two `statvfs` calls for each write to a cursor's file, which has at least 16 KiB. Open cursors can still make the node count as full.

**Test.** `CursorTest.refusesARowThatExceedsTheAvailableDiskSpace`.
