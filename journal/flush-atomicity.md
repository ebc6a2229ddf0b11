# Flushes that claimed more than was on disk

## Problem

With a replica's table-file fsyncs stalled, tables that were created during a flush were empty after a crash, although the
flushed index covered their rows. [store.md](store.md) assumed that `getLiveFiles(true)` selects the column families while
writes are excluded. In RocksDB 11.8.1, `AtomicFlushMemTables` lists them first, then waits out a write stall, and only then
excludes writes. A drop during that wait aborts the flush, and `FlushAllColumnFamilies` reports that as success.
Checkpoints use the same call.

`StalledFlushTest` reproduced both before the change: a table with 0 rows instead of 1, and a flushed index of 16 after a
flush at index 84.

## Options

| Option | Verdict |
|---|---|
| Hold the keyspace lock during RocksDB's flush | Not built. A stalled flush would block every `CREATE TABLE`, and with it apply. |
| Repeat the flush if the keyspaces have changed | Not built. The wrong state is durable between the two flushes. |
| **Seal an explicit list under the lock without waiting, then wait outside it for a marker record to reach a table file** | Chosen. The lock covers no table-file I/O, and success is read back instead of trusted. |

The Java API cannot create a checkpoint without RocksDB's flush, so `CheckpointWriter` links the files itself.

## RocksDB's other flushes

These conclusions come from reading its source.

| Flush | Why it is atomic |
|---|---|
| A full memtable or write buffer | It selects the column families on the write thread. |
| Before an ingestion | It has already excluded writes. |
| Recovery from a full disk | It has the same gap, but writes are refused until it ends. |

Two concurrent flushes could commit out of order if the first had no metadata, so a database has one flush thread.
