# Acknowledging a write before it is applied

## Problem

During a migration, most of the spikes in write p99 were in the primary's apply thread: ingests and checkpoints stop RocksDB's
writes, deoptimized code runs slowly, and after catch-up every write is applied twice. In one run with faults, the p99 from
commit to apply in half-second windows was 4 to 100 ms, while that of the third fastest fsync was mostly 2 to 5 ms.

## Decision

The primary replies once an entry is committed. Its row images were already kept pending until apply, so writes by primary key
and unique checks needed no change. The rest must not miss an acknowledged write:

- A read on the primary already waited for the commit index to be applied.
- A locking scan, and a read on a node that has just stepped down, wait for the last acknowledged entry.
- `INSERT ... SELECT` now confirms its read like a `SELECT`.
- A router's session position is the acknowledged index, not the applied one.

Apply can reject a write whose table layout is outdated. The write gate should make that impossible, but an early reply does not
rely on it: the entry's layouts must be current at its commit, and every unapplied entry before it must be such a write too.

A write that changes no row waits for a majority to confirm the primary, but no longer for apply. We estimate that 1% of the benchmark's
writes address a deleted row, which would have been enough to keep the stalls in the p99.

Replies wait for apply again once it is 150 ms late, which bounds the pending images and the delay of reads.

## Result

3 million rows with faults and five workers, one run each. The first ran without uncommon traps (with them, on a noisier host,
p99 was 92 ms). The second run also has the fixes for malloc arenas and page faults
in background-scheduling.md.

| | Write p50, p99 during the migration (ms) |
|---|---|
| Before | 6.6, 216 |
| After | 3.4, 19.8 |

## Replies at a step-down

A step-down answered only uncommitted entries. When a stalled fsync blocked apply inside RocksDB, a committed `UPDATE` had no
reply after 23 minutes, and so had any read that waited for it. The reply was also decided twice: by the feeder's lag, and by
the transaction, whose check ran on the replication thread.

`CommitReplies` now decides alone, from the entry's table headers. At a step-down it acknowledges every committed write that
apply cannot reject. Failing the rest at once would turn each DDL statement during a switchover into an unknown outcome, so
they get one more second.

## Rules and constants at commit 76fbdddb

4. When a majority has fsynced an entry, the primary replies, and each node's apply thread writes it to RocksDB. The
   images stay pending until then, and a statement that reads or scans applied data first waits for every write that
   was acknowledged before it began. If apply is more than 150 ms late, replies wait for it, unless one large entry is the cause.
5. A primary that steps down acknowledges its committed writes and reports the others as unknown. A request that still
   waits for its apply one second later gets error 1180 if it has an entry in the log, and otherwise 1290.
