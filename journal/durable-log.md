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
