# DDL that waited for a READ lock ignored timeouts and KILL, and held writes to another table

**Found by** a model that checked recorded client histories.

**Cause.** A statement checked each table's locks once and acquired nothing. A lock that began afterwards delayed one of its holds, without a
timeout, while its other holds had begun.

**Fix.** The check of all tables and the holds are under the [schema lock](bug-truncate-and-drop-hit-renamed-table.md), during which no table lock
begins. Every wait for a lock therefore happens before any hold, with the session's timeout, and can be killed.

**Test.** `ConcurrentDdlTest.waitsForLockThatBeganDuringItsWaitWithoutHoldingWrites`, which fails at 6b45cd6.
