# On full disks, the DELETE that error 1021 recommends stopped the nodes

A model that tested the core filled a table with 20 long indexes until inserts got 1021, and deleted all rows. The tombstones took the
reserve of every node, and the nodes exited.

**Cause.** A deletion was charged only its log entry, and only against the primary's disk. Deletions of up to 256 KiB were never refused,
however many arrived.

**Fix.** Tombstones are [charged like index entries](bug-index-entries-fill-every-disk.md), against the reserve of the primary and of a
majority. Once that is used, 512 KiB of deletions are admitted for each measurement, twice a second, so that compactions can follow.

**Cost.** A burst of small deletions that exceeds the reserve can get 1021 until the earlier ones are compacted.

**Tests.** `WriteAdmissionTest.admitsOnlyAFewSmallDeletions...` and `DiskPolicyTest.limitsDeletionsToTheReserveOfAMajority`.
Both failed without the fix.
