# A restart after a failed fsync could acknowledge entries that the disk lacked

A model that reviewed the promises found that P1 required a reboot after a failed fsync on file systems without direct I/O.

**Cause.** Linux marks the pages of a failed fsync as clean. The restarted node read its log from those pages, and its own fsync did
not write them. The state file never uses direct I/O: its next save could replace the only durable record.

**Fix.** A start writes again, and fsyncs, the last segment from the offset that its last frame records as durable, and the state
record that it has loaded. The bytes are the same, so a torn write is harmless. Earlier segments were fsynced before their successor
was created. The cost is up to two more fsyncs at each start.

**Test.** `PowerLossTest.makesDurableWhatAFailedFsyncLeftInThePageCacheWithoutDirectIo`; `FaultyDisk` can now refuse direct I/O.
Without the fix, 16 of its 20 seeds failed.

**A machine resumed from a memory snapshot** still counts as verified, and no local check can change that. Its disk, witness and
process equal those of a machine that was paused at the same instant, and a paused machine has forgotten nothing. Only a peer that
saw its later state can tell them apart, as the primary does. Requiring such a peer would make every group of three running nodes
unavailable after a pause, and detecting the pause would make safety depend on a clock.
