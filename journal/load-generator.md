# The load generator

**Problem.** It must offer 80,000 requests/s through a stock, blocking JDBC driver on the machine that also runs five
nodes, and add no stalls of its own, because every stall is measured as server latency.

## Scheduling

Each connection is a virtual thread that claims the next request number and sleeps until that request is due, so there
is no dispatcher and no queue. One completion time is stored for each request (640 KB/s). Windows, exclusions and gaps
are computed from those afterwards; histograms for fixed intervals could not leave out exactly 2 s or give a gap.

Virtual threads also solve a frozen primary: interrupting one closes the socket on which it is blocked, so writers leave
as soon as another node reports `read_only=0`.

## CPU

Single runs. Half of the profile is system calls, and 30% is waking threads and switching to them; generating and
checking values is about 5%.

| Setting | Client cores | Read p99, ms |
|---|---|---|
| *50,000 reads/s on MySQL, shared 32-core machine* | | |
| 8 carrier threads | 5.07 | 1.2 |
| 4 carrier threads | 3.91 | 2.2 |
| 3 carrier threads | 3.50 | 3.6 |
| 4, with platform-thread pollers | 3.77 | 3.5 |
| *40,000 reads/s on Quorate, 8-core machine A* | | |
| 8 carrier threads | 2.68, 2.98 | 5.8, 5.1 |
| 8, sends batched every 250 or 500 µs | 2.78, 2.94 | 6.7, 4.2 |
| 4 carrier threads; the same with batches | 2.75; 2.65 | 3.5; 2.6 |
| *The same with batches, 8-core machine B* | | |
| 4 carrier threads; 2 | 2.46; 2.24 | 7.2; 10.5 |
| 4, with 1 or 16 pollers | 2.70, 2.48 | 5.0, 8.8 |

Batching sends was expected to save timer wake-ups and saved nothing measurable, so it was removed. Fewer carriers trade
CPU for latency. The generator uses a quarter of the cores, which leaves room to send a backlog after a failover.

ZGC has no pauses, but it commits heap with `fallocate` on the allocating thread, under a kernel lock: 24% of a
verification profile. `bin/quorate` now commits 2 GiB at start.

## Connections

With one connection for each 500 reads/s, a load of 3,000 reads/s had six, and fell behind on a busy machine. Below the
peak, the count now falls with the square root of the rate. Across machines 2 ms apart, the default 100 readers reached
22,000 reads/s and 600 reached 46,000, so the count also grows with the measured round-trip time.

After a failover all writers reconnect. Handshakes are limited to four at a time so that the first ones finish early, and
a failed write wakes the role pollers. Neither change was measured by itself.

## Checking every answer

Every value is a function of the seed, the row and a version, and a ledger of eight bytes a row counts acknowledged and
unknown updates, so 100 million rows need 800 MB. Each update increments `revision`, which must end between the
acknowledged count and that plus the unknown count.

Deletes choose rows uniformly and hand their slot to an inserted row. Zipf deletes would remove the hot rows within a
second and turn a large share of the updates into cheap no-ops.

The first verifier compared each node with the model (3.3 µs a row) and selected `reference` from its index. That index
holds only collation keys, so every entry cost a row lookup: 469 ms for 30,000 entries, against 36 ms for `id` alone.
Now one node is compared with the model, checksums tie the others to it, and index scans select no text.

## Several machines, one verdict

One 8-core client machine held the peak load on some hosts and not on others, and faults could be injected only into local
processes.

| Way to share the load | Result |
|---|---|
| A table for each client | What 0.1.0 did. It measures several small migrations instead of one. |
| Each client owns a part of the rows | Not built. Each needs its own final scan, and the hottest row gets only its owner's rate. |
| One client writes, and all share the reads | Chosen. Reads are 62% of the requests, and the record of writes stays in one process. |

A reader checks values by itself, because they are a function of the seed. It sends each missing row and failed read to the
benchmark, which knows the deletes and the faults, and each latency, which joins the one schedule. So every window and exclusion
is computed as before.

Nodes are killed by a supervisor process and not by an endpoint of their own, which 0.1.0 would lack and which could not
restart them.

Loading 20 million rows took 168 and 185 s, and verifying them on five nodes 122 s, so one run takes about seven minutes. Reusing a
loaded table was not built.

The client machines matter. With 12 to 21% of their processor time stolen, read p99 before any migration was 16 to 25 ms,
while sends were only 2.3 to 2.6 ms late at p99. The void check sees late sends, but not replies that the generator
reads late.
