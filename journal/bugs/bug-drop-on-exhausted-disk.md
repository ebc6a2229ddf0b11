# DROP freed nothing after another program had filled the disk

**Found.** The developer of the disk policy recorded it. On a real file system without a free byte, `DROP TABLE` got 1180, the node
stepped down, and it served nothing until an operator freed space.

**Cause.** A drop is durable at once, so it must follow a flush, and RocksDB must append to its manifest. Once a flush has failed, RocksDB
also rejects every write, including the batch of the `DROP`, until it finds a memtable's worth of free space. Retained log is the only
other space that a node can give up, and it may have none, or have it on another file system.

**Fix.** A node with data preallocates `tables/space-reserve`, with the size of its memtables but at most an eighth of the reserve. When
space is low it truncates the file for the duration of a flush or drop, and then takes back what is left. Releasing it once, at a
threshold, was rejected, because a program that keeps writing has taken it before the operator sends a `DROP`. The node also releases
it after a failed flush, while its log waits for space, and at a start.

| Other program, on a tmpfs of 400 MiB with 60 MiB of rows; one run each | Before | After |
|---|---|---|
| Fills the disk of the tables once | No `DROP`, no reads | `DROP` frees the table at once |
| Fills it, and then takes 1.3 MB/s | Not run | Freed within 6 s, also on three nodes with the log on that disk |
| Takes all free space every 50 ms | Not run | `DROP` succeeds and reads work, but nothing is freed until the program stops |

**Cost.** 16 MiB of disk in the small profile, and up to 256 MiB in the standard one. Below 32 GiB, the file may be smaller than full memtables.

**Open.** A program that takes every byte as soon as it is free still wins. Every durable change of RocksDB extends or creates a file, and no
program can pass its blocks from one file to another. Deleting the table's files first would free nothing while RocksDB holds them open,
and truncating them would destroy the snapshots and backups that link them. That program would also take the space that `DROP` frees.

A second model looked for a way to free the files without a durable write, and built none of these:

| Option | Why it fails |
|---|---|
| Delete or truncate only files without another link, and rely on the `DROP` in the log | The manifest still names them. RocksDB reports a missing file as corruption, so a restart would discard every table, on every node with such a disk. |
| Open without `paranoid_checks` | It also accepts the lost files of other tables. The log before the `DROP` would be replayed on a table without its rows. |
| Write the flush and the manifest into preallocated files | RocksDB truncates each file that it creates, and its Java API has no file system hook. |

The `DROP` is not lost, and its space would not be usable before that program stops, so none of these risks buys a write. A third model reviewed these options and found no other.

**Tests.** `ExhaustedDiskIT.dropFreesSpaceAfterAnotherProgramHasFilledTheDisk` failed without the release of the file.
`dropFreesSpaceOnADiskWithoutAFreeByte` shows the open case, and is expected to fail. Each test now has its own cluster.
`FullDiskIT.refusesARemovalThatLeavesNoMajorityWithSpace` halved the capacity to suspend two replicas, and timed out beside this change, probably
because they released over half of their files. It now sets a capacity below one log segment, with the same assertions.
