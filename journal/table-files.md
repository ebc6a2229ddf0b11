# Reading and writing table files in Java

## Problem

The benchmark's rewrite writes four entries a row and, with verification, reads six. Probes of RocksDB 11.8.1 through
JNI, 2 million entries, one thread, nearly idle machine, CPU ns an entry:

| Operation | 200-byte value | Empty value |
|---|---|---|
| `SstFileWriter.put` | 500 to 600 | 260 to 300 |
| Iterator step with key and value | 470 to 650 | 260 to 330 |

That is about 3.8 µs a row before any conversion or sorting. The first full runs on an idle 32-vCPU machine took 36 to
53 s for 3 million rows at peak load, with the pacer at or near its floor.

## Options

| Option | Result |
|---|---|
| Direct buffers instead of arrays | No gain |
| 16 KiB blocks | Row writes 500 to 380 ns; no gain for index entries, and point reads would pay |
| The C API through the foreign function API | 164 to 156 ns an index entry, 130 with critical calls (a later, noisier run). The cost is inside RocksDB's iterator, not in JNI, which was the wrong guess. |
| **A reader and a writer of the block-based format** | Below |

One node, no live writes, 2 million rows, four workers, on a machine that other jobs kept busy. Process CPU ns a row in
the second and third build of one JVM:

| Version | Backfill | Merge | Verify | Total |
|---|---|---|---|---|
| RocksDB's iterator and writer (`be78e6f`) | 2,755 and 2,830 | 1,340 and 1,340 | 2,870 and 2,715 | 6,965 and 6,885 |
| Own reader and writer (`8ebc0f0`) | 1,905 and 1,620 | 635 and 605 | 1,060 and 1,065 | 3,600 and 3,290 |

Merge shows the writer's gain by itself, and verify the reader's. The price is 760 lines that depend on RocksDB's file
format. `TableFilesTest` checks them against RocksDB with the store's options, the reader refuses unknown features, and
verification reads one range in 64 through RocksDB.

No measurable gain in the same setup: copying short keys as two words instead of `arraycopy` (3,950 and 3,690; dropped),
and one-byte varint fast paths together with a faster digest hash (3,590 and 3,395; kept). The first build of a JVM costs
about 12 CPU seconds more, with or without tiered compilation.

## Writeback

Five threads doing 8 KiB write + fdatasync, beside ten bulk writers on the same disk; one 3 s run each:

| Bulk writes | MB/s | fdatasync p99, ms | p99.9, ms |
|---|---|---|---|
| None | 0 | 0.63 | 1.8 |
| Buffered, fsync every 64 MiB | 1,114 | 1.44 | 89 |
| `sync_file_range` every 1 MiB | 774 | 2.24 | 3.8 |
| `sync_file_range` every 256 KiB | 1,098 | 1.78 | 2.7 |
| Direct I/O, 256 KiB | 1,090 | 1.99 | 4.0 |
| Direct I/O, 256 KiB, disk saturated | 1,527 | 9.11 | 12.4 |

`PacedFile` uses `sync_file_range` in small steps. Direct I/O was as good for the log, but verification would then read
everything back from the disk.
