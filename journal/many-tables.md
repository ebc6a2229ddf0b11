# Thousands of tables

## Problem

With 1,000 tables of five keyspaces each, altering a tiny table took 12.5 s and stopped writes for 2.2 s, and plain inserts
caused a failover. Each keyspace was a column family. For every memtable that RocksDB seals, it loops twice over all column
families while writes are excluded, and the flush then writes and fsyncs one file for each.

## Options

| Option | Verdict |
|---|---|
| Flush whenever a few dozen keyspaces have changed | Not built. Writes that are spread over all tables would then cost five fsyncs each. |
| Flush keyspaces one at a time, and replay the log for each from its own index | Not built. Checkpoints and builds rely on one exact flushed state. |
| One column family for all tables | Not built. Ingestion, direct file reads and instant drops of large tables need their own files. |
| **The first 96 keyspaces and all shadow tables have column families; later tables share one under key prefixes** | Chosen. Nothing changes for a group with few tables. |

The choice is local to a node and recorded in the batch that creates the table, so it needs no log entry. It waits for group
version 2, because 0.1.0 cannot open a snapshot with the shared column family.

## Costs

A build reads a shared source through a RocksDB iterator instead of directly. Dropping a shared table writes a range deletion.
I expected that to start a compaction, but an idle store had freed nothing after two minutes. The drop therefore also deletes the
files below level 0 that hold only that table, and later compactions free the rest.

## Tables that already have column families

Release 0.1.0 and every build give each index its own column family, so upgrading or rewriting thousands of tables brought the problem back.

| Option | Verdict |
|---|---|
| Build small tables in the shared column family | Not built. It needs a second build path without ingestion, and does nothing for old data. |
| Convert at the first start | Not built. It lengthens an outage, and must wait for group version 2. |
| **Each node moves its smallest keyspaces in the background** | Chosen. The apply thread copies 128 KiB at a time and mirrors writes meanwhile. One record in the last batch switches the keyspace, and the column family is dropped after a flush. |

In one run, nodes with 1,500 small keyspaces of release 0.1.0 moved 1,404 of them in 66 s under updates, with no promotion and a consistent `group check`.

A crash repeats one move. Keyspaces above 256 MiB stay, so thousands of those still make flushes slow.
