# One admitted INSERT filled every disk with index entries

A model that tested the core inserted 9 MB into a table with 20 long indexes, with 173 MiB free. Apply ran out of space on all five
nodes, and none could start again.

**Cause.** Admission charged twice the log entry, which holds only row images. It also forgot a write at the next measurement of
the disk, although apply might not have stored it yet.

**Fix.** The primary encodes the keys of each row change as apply does, and charges rows, index entries and tombstones for the table
and for a running build, and the redo file of a large entry. A write stays charged until it is applied. A bound from the declared
column sizes would be cheaper, but would refuse statements that need a fiftieth of it.

A model that tested the first version found that it evaluated a build's expressions on an event loop, for 28 s. A build whose target has
expressions evaluates none, and is [charged by its declared types](bug-generated-columns-fill-every-disk.md).
`WriteSizeEstimatorTest` shows that no `CHECK` is evaluated, and failed against the first version.

A replica still assumes twice the entry, because it cannot decode entries on the replication thread. One whose disk is smaller than
the majority's can therefore run out of space in apply. It now waits until its disk is enlarged, instead of stopping after a minute.

**Cost.** The primary encodes every key of a write once more and, during a rewrite, converts its rows once more. Not measured.

**Tests.** `FullDiskIT.refusesAStatementWhoseIndexEntriesDoNotFit`, `WriteAdmissionTest` and `DiskSpaceRetryTest`.
The first failed without the fix; the others need its new methods.
