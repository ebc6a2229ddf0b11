# An allocated log segment could lose synced entries at a power loss

**Found** by a model that checked the promises, by reading Linux's source. No release has it, and it was not reproduced.

**Symptom.** On ext4 without a journal, a power loss of a majority could lose acknowledged writes.

**Cause.** The log allocated its segments with `fallocate` there, and on any file system during a bulk load. A write to such a range changes the
inode's extents. Until upstream commit 1308255bbf84, "ext4: fix fsync(2) for nojournal mode" of March 2026, a sync without a journal did not write that inode.
The range then stays marked as unwritten on the disk, and reads as zeros. A segment that is filled with zeros needs no change of its inode.

**Fix.** Before Linux 7, a segment is allocated only on XFS, or on ext4 that reports a journal. An older kernel with the backported fix gets zeros too, as in 0.2.0.

**Limit.** The log still appends to an empty file when no segment is ready, and other files grow too. So the manual asks for a journal on such kernels.

**Tests.** Three cases of `SegmentPoolTest` failed without the fix. On Linux 7.3, a loop device with ext4 without a journal was read after each of 20 direct
writes and syncs to an allocated file, and always had the data. No older kernel was available.
