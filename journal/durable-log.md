# The durable log

Problem: every commit waits for three fsyncs, on disks that a backfill also writes. An fsync that changes file metadata
waits for the file system journal, and so for other files' data.

## Write method

2,000 writes of 7 to 8 KiB into a prewritten file on ext4, each with its fsync; a C probe, one run each.

| Method | p50, one writer | CPU | p50, five writers | CPU |
|---|---|---|---|---|
| Page cache and fdatasync | 150 µs | 66 µs | 355 µs | 98 µs |
| **Direct I/O and fdatasync** | 109 µs | 46 µs | 360 µs | 66 µs |
| Direct I/O with O_DSYNC | 123 µs | 49 µs | 359 µs | 66 µs |

Direct I/O also means that a node restarted after a failed fsync reads the disk and not stale cache pages. A separate
fdatasync lets a full disk (retry the write) be told from a failed fsync (stop).

## Choices made by reasoning

- Segment order is in the headers, so reusing a file needs no rename and no directory fsync.
- Truncation starts a new segment. Files are never cut, and a truncation is atomic.
- Each header repeats the retained epoch and membership entries, so a start reads only unapplied segments.
- The state file records the trimmed index. Without it, tables restored from an old copy look like a node that is
  waiting for a snapshot.
- The tail cache is only 2 MiB, because every young collection copies it. Lagging peers are served from disk.

## Prewriting

All nodes fill a segment at the same moment, so on one shared disk five 16 MiB prewrites coincided. I guessed that they
caused the write tail, and spread each over up to a second. At peak load, fsyncs above 2 ms in 7 s went from 43 to 155
(eight runs) to 17 to 150 (four runs), and write p99 from 7.3 to 15.0 ms to 6.2 to 11.2 ms. The runs also differed in
other options and in host noise, so the gain is not established. The remaining slow fsyncs come in bursts of about a
second, which fits RocksDB flushes.

## Rules and constants at commit 76fbdddb

An unreadable sector counts as damage if it persists while the rest of its disk is readable. Otherwise the node does not start, and
changes nothing. A node whose apply has stopped on damage exits after 30 s without a primary, because a restart may clear a read error.

A failed fsync stops the node. The next start writes the end of the log and the state record again, so it needs no reboot.
 If another program takes the disk reserve, the log
waits for space and a primary steps down; if the tables cannot be
written either, apply waits too. The node stops if writes still fail after a minute with 512 MiB free.

| | Standard profile | Small profile |
|---|---|---|
| Segment | 16 MiB | 4 MiB |
| Log after which the tables are flushed | 96 MiB | 32 MiB |
| Processor time of apply after which they are flushed | 10 s | 10 s |

Unapplied entries are never trimmed; disk-space.md says which applied ones stay. A start reads every
header and the unapplied entries of the last 10 segments. Damage in an earlier unapplied segment stops the node when apply
reaches it, and the next start scans the whole log and repairs it from peers.
