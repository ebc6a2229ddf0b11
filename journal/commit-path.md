# The commit path and the failover gap

Unless stated, figures are from an otherwise idle 32-vCPU VM that runs five nodes and the load generator, with
`quorate bench load` at 30,000 writes/s and 50,000 reads/s on 300,000 or 1,000,000 rows. Each is a single run of 5 to 7 s.
Write p99 varies between 6 and 15 ms from run to run, so differences in p99 mean little. "Shared" means 18 vCPUs of a
machine whose other vCPUs were busy.

## Roofline

| Step | Limit | Measured at peak load |
|---|---|---|
| Commit latency | One fsync with five writers, 0.36 ms, plus two loopback hops | p50 2.3 to 2.6 ms from the client, of which about 0.5 ms is batching |
| Log writer | 66 µs of CPU a batch, 0.07 cores at 1,000 batches/s | 0.13 cores |
| Apply | 290,000 keys/s and about 1.8 keys a write: 6 µs | 8 to 11 µs, 70% of it in the memtable's skip list |
| SQL on the primary | One point read (10 µs) and two socket calls | 48 to 62 µs |

Waking an idle vCPU from a TCP send takes 14% to 26% of the SQL threads' and the client's time. The log and replication
threads together take 0.28 cores on a replica; its reads take 1.1.

## Batch interval

Requests wake no thread while a batch is uncommitted. Above 15,000 requests/s the next batch is also held until the
interval ends.

| Interval | Log and replication, replica | The same, primary | Write p50 |
|---|---|---|---|
| 0.3 ms | 0.48 cores | 0.88 | 2.1 ms |
| **1 ms** | 0.28 | 0.54 | 2.6 ms |
| 2 ms | 0.19 | 0.36 | 3.8 ms |
| 3 ms | 0.15 | 0.31 | 4.7 ms |

## SQL event loops

Two loops instead of four saved 0.2 cores on a replica and 0.4 on the primary, but four already limited the highest write
rate to 93,750/s. A node now uses three loops below 48 connections and six above. The one search for the
highest rate with six ran on a busy host and showed no gain: it completed 80,000 writes/s at p99 40 ms, and held only 50,000.

## Garbage collector

| Collector, 192 MiB young generation | Pauses on the primary | Write p99 |
|---|---|---|
| G1 | 2.2 to 6.9 ms | 13.0 and 14.0 ms |
| G1, 448 MiB | 2.8 to 3.6 ms, a third as many | 9.5 ms |
| Serial | 2.8 to 7.0 ms | 15.0 ms |
| Parallel | 2.0 to 2.9 ms | 7.3 ms |
| ZGC | 0.5 ms or less, one of 2.8 | 12.0 and 11.5 ms |

ZGC removes the pauses and not the tail, so the collector is not its main cause. G1 with 320 MiB stays: Parallel collects
its old generation in one long pause, and ZGC's shared-memory heap gets no huge pages by default (see below).

Tried without a visible gain: a 200 µs scheduler slice for the threads on the commit path (p99 13.7 ms), and a 24 MiB/s
rate limit on flushes and compactions (10.4 against 11.2 ms, and 6.2 against 6.7 ms).

## Failover: the kernel, not the protocol

The gap after a kill was 230 ms, of which the promotion took 17 to 34 ms. Linux frees a killed process's memory before it
closes its sockets. For a 750 MB node, the time from SIGKILL to the peer's end-of-file was 125 and 187 ms with 4 KiB pages,
and 29 and 30 ms with transparent huge pages for the heap and for malloc.

| `bench failover`, three runs | Load | Gaps |
|---|---|---|
| Kill, small pages | 15,000 + 15,000/s, shared | 291, 230, 225 ms |
| **Kill, huge pages** | the same | 84, 73, 75 ms |
| Frozen primary | the same | 515, 473, 488 ms |
| Switchover | the same | 60, 27, 16 ms |
| Kill with a 2 s backlog on every replica | peak | 430, 319, 407 ms |

With eight malloc arenas, each kept its own peak: 1.48 GB resident in a 2-million-row migration, against 1.31 GB with one,
and nodes limited to 2 GiB were killed at 10 million rows. Nodes use two.

## Warm-up

A replica runs no writes. In the first end-to-end run, on an overloaded machine, the new primary completed 27, 456 and 876
of 3,000 offered writes/s in its first three samples. Each standard node now runs 40,000 statements on a scratch store after its
start, which takes 2.6 s and about 6 s of CPU, compilation included.

| Primary killed at peak load, one run each | Write p99 in the sample after the kill | Two seconds later |
|---|---|---|
| Without the warm-up | 348 ms | 6.4 ms |
| **With it** | 162 ms | 7.7 ms |

A node restarted at peak load served reads again 2.2 to 4.2 s after its JVM started.
