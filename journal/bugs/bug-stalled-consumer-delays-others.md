# A stalled consumer of the binary log delays the others

**Found.** In the [check of the binary log](../checks/binary-log.md), a healthy consumer waited 60 s behind one that had stopped reading inside a transaction of 30 MB.

**Cause.** To bound a node's memory, `LargeEntryGate` lets one stream at a time hold a log entry above 2 MiB. The stream kept that permit while it waited for its socket.
Each other stream of that node stopped at its next large entry until the stalled client read again or was disconnected after 60 s. Smaller entries and writes do not need the permit.

**Fix.** While another stream waits for the permit, the holder writes what its socket does not take to a temporary file, releases the entry, and sends the file afterwards. Without space for the file it waits as before.
Reading the entry again and skipping the sent events would have needed a cursor that can go back. More permits would multiply the memory and only raise the number of stalled clients that it takes.

**Test.** `BinaryLogIT.sendsALargeTransactionWhileOtherClientsAreStalledInIt` and `BinlogResponseTest`. `LargeEntryGateTest.sendsALargeEntryWhileAnotherStreamIsStalledInALargeOne` ran the second stream inside the first one's write,
which no fix that bounds the memory can pass. It now uses two threads, and checks that the stalled stream is told to stop waiting.
