# A stalled consumer of the binary log delays the others

**Found.** In the [check of the binary log](../checks/binary-log.md), a healthy consumer waited 60 s behind one that had stopped reading inside a transaction of 30 MB.

**Cause.** To bound a node's memory, `LargeEntryGate` lets one stream at a time hold a log entry above 2 MiB. The stream keeps that permit while it waits for its socket.
Each other stream of that node stops at its next large entry until the stalled client reads again or is disconnected after 60 s. Smaller entries and writes do not need the permit.

**Open.** No fix was tried. A stalled stream would have to release the entry and the permit, and later read the entry again and skip the events that it has sent.
More permits would multiply the memory and only raise the number of stalled clients that it takes.

**Test.** `LargeEntryGateTest.sendsALargeEntryWhileAnotherStreamIsStalledInALargeOne` is expected to fail. It runs the second stream inside the first one's write, so it depends on no timing. It does not cover the 60 s.
