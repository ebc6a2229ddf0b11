# An allocated log segment could lose synced entries at a power loss

**Found** by a model that checked the promises, by reading Linux's source. No release allocates such a segment.

**Symptom.** On ext4 without a journal, a power loss of a majority could lose acknowledged writes.

**Cause.** The log allocated its segments with `fallocate` there, and on any file system during a bulk load. A write to such a range changes the
inode's extents. Until upstream commit 1308255bbf84, "ext4: fix fsync(2) for nojournal mode" of March 2026, a sync without a journal did not write that inode.
The range then stays marked as unwritten on the disk, and reads as zeros. A segment that is filled with zeros needs no change of its inode.

**Fix.** Before Linux 7, a segment is allocated only on XFS, or on ext4 that reports a journal. An older kernel with the backported fix gets zeros too, as in 0.2.0.

**Tests.** Three cases of `SegmentPoolTest` failed without the fix. On Linux 7.3, a loop device with ext4 without a journal was read after each of 20 direct
writes and syncs to an allocated file, and always had the data. 

## Growing files

The log appends to an empty file when no segment is ready, and a large entry extends one. A C program made the same calls under Linux 6.1 in an emulator, on ext4 without a journal.
After each sync it read the inode with an NVMe command, past the kernel's cache.

| Writes of 4 KiB, each with a sync | Syncs that left the old size on the disk |
|---|---|
| Direct appends on an idle disk | 0 of 2,000 |
| The same, beside a writer that causes background writeback | **34** |
| Buffered appends beside that writer, with `fdatasync` or `fsync` | **13** and **9** |
| Direct appends beside it, with `futimens` and `fsync` | **5** |
| Direct appends beside it, with `syncfs` before `fdatasync` | 0 |

A power-off after 20 direct writes to an allocated file lost all of them, and none with a journal or with zeros. My first runs had no second writer, and I took appends for safe.
Presumably background writeback marks the inode as clean during the write, and the sync then omits it.

**Fix.** On such a host, `InodeWriter` calls `syncfs` at the log's start, and before the sync of a segment that has grown, prewritten ones included. Other hosts make no new call.

**Cost.** There, a log that outruns its prewriter waits for all modified data of its file system. With the kernel's version faked, three nodes on a loop device wrote
146 MB in 11.7 s instead of 7.3 s, in one run each on a loaded machine; the primary made 42 such calls for 383 syncs.

**Limit.** The files of RocksDB and of builds have the same race, so the manual still asks for a journal. The log or a peer can replace a truncated table file, unless every node loses one whose entries are trimmed.

**Tests.** `InodeWriterTest` checks the calls. No node was run under that kernel.
