# The seconds after a fault

**Problem.** The main job excludes 2 s after the primary's death. On separate machines the promotion took 45 ms, but the backlog
lasted almost 6 s, and each death or return of a replica made a third of a second's reads late.

All figures are single runs of `bench main-job --rows 3000000 --no-verify` on one set of five 8-core virtual machines about 2 ms
apart. The replica that was restarted is only 4 to 5.5 s old when the primary dies. Runs 1 to 4 and 12 had a sampling profiler attached.

| Run | Added to the previous run | Backlog ends, s | Write p99 during, ms | Read p99 during, ms |
|---|---|---|---|---|
| 1 | | 5.8 | 1,437 | 386 |
| 2 | No uncommon traps, on nodes and clients | 4.8 | 723 | 88 |
| 3 | A client machine that only writes; four carrier threads; the primary dies 2 s later | 4.5 | 549 | 586, from a client that lost a fifth of its processor time |
| 4 | Builds pause for 2 s; a fault moves only its own readers; six carriers | 3.0 | 346 | 119 |
| 5 | 96 handshakes at a time instead of 32; no type speculation; sessions in the warm-up | 4.7 | 926 | 131 |
| 6 | Handshakes on threads of their own, 64 for writers and 4 for readers; scheduling classes in the client; five carriers; no pruned exception handlers | 3.0 | 489 | 19 |
| 7 | More committed heap in the client | 2.5 | 186 | 48, with Shenandoah on one reader |
| 8 | 700 writers instead of about 1,200; dropped | 3.2 | 268 | 23 |
| 9 | Paced replay; 7 million rows; ten times the compile thresholds in the writer, dropped | 2.4 | 110 | 23 |
| 10 | 40 handshake threads at nice 10; dropped | 2.9 | 335 | 22 |
| 11 | 4 million rows; 800 writers, with `--standby-connections 800`; promotions in the warm-up | 1.1 | 43 | 33 |
| 12 | No standby connections; 900 writers; a tenth of the compile thresholds in the writer, dropped | 4.5 | 417 | 33 |
| 13 | 1,200 writers; Conscrypt as the clients' TLS provider (25a9999), dropped | 2.5 | 144 | 30 |
| 14 | 5 million rows, verified; 900 writers and standby connections; binary search among open tasks | 0.7 | 44 | 28 |
| 15 | Nodes have uncommon traps again | **1.3** | 33 | 24 |

No run was valid: write p99 was 19 to 36 ms before the migration on these machines.

## Causes

- **Deoptimization.** The optimizing compiler leaves out every branch and exception handler that has never run. A promotion, or a client's
  first lost connection, then discards the hot code. Four JVM options turn that speculation off, and about 30 traps remain on a new primary.
  On nodes, the two trap limits ended the backlog 0.6 s sooner, but cost about 7% of SQL time and 17% of a build's, so at first only the generator kept them.
- **The client's handshakes.** The JDK takes 3 to 4 ms of processor time for one, and the node about 1 ms for the whole login. One machine stands
  in for a thousand writers. On carrier threads the handshakes also delayed every request, and more of them at a time made that worse.
  The driver creates a TLS context for each connection, so it cannot resume sessions.
- **The client's heap.** In runs 5 and 6 all writes stopped for half a second during a collection in the client. Its heap use peaked
  just below the committed 2 GiB even without handshakes, and the stop did not recur with more.
- **Readers moved without need.** Each change of the serving nodes reassigned every reader whose first choice was down.

- **Replay bursts.** The limit on a replay lapsed in every poll without a new commit, which released up to 8 MiB. In the worst quarter second
  after a replica's return, 52, 14 and 53% of the writes were late. Over that whole second it was 3 to 73% before `ReplayPacer` and 1 to 50% with it, so its gain is within the noise.
- **The warm-up of a restarted node** took 0.65 cores, and its compilations about 1.5 more, while that node was one of three. It now sleeps under load.
- **Replay during a build.** A restart leaves every task since the last flush open, and each write searched them one by one: 40% of the apply
  thread. The old primary served reads 16 s after its start in run 12, and after 4 s in run 14, whose backlog was not the same.
- **A cold primary.** One run promoted a node that had restarted 22 s earlier, whose SQL then took 2.4 cores instead of 1.5. A restart now ranks a node lower for two minutes.

## What remains

The writers' machine is saturated for the first second: 4 to 5 s of handshakes and 2 to 4 s of compiling them, while the new primary has 2.5 idle
cores. Run 11 shows the group without that limit. Its option stays off by default, because it removes the reconnections that the job has always had.
One named group or Bouncy Castle's curves changed a handshake's cost by less than 10% in the first 5,000. Conscrypt halved it on one
thread, but saved only a quarter in run 13, which did not justify a library of 7 MB.

The other changes to the client cannot hide a backlog: latency counts from each request's scheduled time, however many connections or readers send it, and only 2 s are excluded.
Standby connections do remove work, so the reports of migrations and failovers record their number.

Shenandoah was no better than ZGC: that reader was 7 s behind at the end of the warm-up.

With 15,000 writes/s and no migration, five kills gave gaps of 125 to 162 ms. The kernel takes 40 to 50 ms to free the node's memory before it closes
its sockets, the promotion 19 to 38 ms, and the client's new connection the rest. A node follows its primary 1.0 to 1.3 s after its start.

## A cold table

With 32 million rows, 2 GiB a node and faults (`ecb1ca58`, one run), the backlog lasted 11 s. The new primary completed 19,000 to 26,000 writes/s for 4 s and then at most 41,000, on a machine
with less than one idle core. Its SQL threads took about 150 µs a write at first, against 60 on the old primary. **The target of 2 s is still missed;** with the filter alone it took 9 s, on other machines, and the warm-up's change is not timed.

- **The filter of the unique index** was missing. [Replicas now keep it](unique-key-filter.md#every-node-keeps-the-filter).
- **Compilation** took 0.65 cores for those 11 s. The warm-up had never suspended a write for a read, so a cold node discarded its locking code at the first miss. It now does in two rounds of three.

Optimized methods that a new primary discarded within 10 s, at 3,000 writes/s with `--cold`; one run each. The **machine was overloaded,** most of all in the marked runs, which executed fewer writes:

| | Uncommon traps | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` |
|---|---|---|
| The warm-up reads from memory | 199, with a cut-over | 27, marked |
| It suspends | 101, marked | 32 |

So the totals do not show a gain of the warm-up. They only show that `RowLocker.lockKey` and `readLockedValue` are no longer among those methods. The traps remained on at first, for their 7% of SQL time, although the
builds that they also slowed now run in a process with other options. Even without traps 440 methods were optimized after the promotion, because no warm-up runs the commit pipeline, the replication streams or
the protocol's replies to writes. That needs a scratch group on real sockets, which is not built.

Two guesses were wrong. The restarted nodes were the first to be ready, not the last, so their pacing was left alone. And the last one was the new primary, 18 s after the three replicas.

## The cap of 41,000 writes/s was probably not the node's

In that run a write spent 13 ms in the node, which allows 92,000 a second on 1,200 connections. The machines' user-space tunnel handles each packet on one thread, which 30,000 requests/s keep 70% busy.
A router on the writer's machine sends few packets, and needs no new handshakes. One run with it (`435f1df0`) reached 47,800 writes/s and was normal 5 to 6 s after the kill. The new primary had 2.5 idle cores in the first 4 s,
but one of the three voters lost 2.3 cores to its host, and its disk took 3.5 ms a request. Reads had a backlog throughout that run. 
In a second one, with 16 million rows and no uncommon traps in the nodes or the router (`46084d95`), the gap was 151 ms, and write p99 of the following seconds 250, 179, 54, 55, 32 and 33 ms, against 24 to 35 before. The backlog was gone after 2 s, but the latency was normal only after 4.
[The traps are now off.](restart-cost.md#the-compiler) Direct connections were not run again.

Larger batches under a backlog were not built: 3 ms instead of 1 would save the primary [a quarter of a core](commit-path.md#batch-interval), and add 2 ms to each connection's cycle of 29.

## Thousands of logins

With 5,000 TLS clients, no write completed for 4 s. Every handshake advanced by one step in each pass of its event loop, so all of them ended last. No function is to blame: BoringSSL and the kernel each took a quarter of the loops' time,
and most of the Java code was not yet optimized. `LoginQueue` now delays the greeting while 16 logins of a loop are in progress. One counts for at most 20 ms, so silent clients cannot hold the slots.

Two kills each, at 4,000 writes/s, on a **loaded machine**:

| Logins in progress | Write gap with three nodes on four cores, ms | With five on five, ms | Seconds below 90% of the load, or with a p99 over 200 ms |
|---|---|---|---|
| All | 3,048; 3,782 | 4,341; 4,007 | 9; 6 |
| 32 | 760; 783 | | |
| **16** | | 1,477; 1,080 | 10; 6 |
| 4 | 762; 1,134 | | |

The gap is shorter, and **the recovery is not**: the logins take the same processor time, which the writes lack. With 4 the writes caught up a little sooner, and the logins took several times as long.
Delaying the TLS handshake instead of the greeting would need no timeout, but a buffer for the client's first message. Through a router the gap was 0.7 to 1.0 s either way.

### The limit had no effect on a busy client

I blamed the node's processor, and was wrong. A login costs the stress client 1.9 ms, and the node 0.65 ms, or 1.1 ms and 1.3 ms of compilation the first time. The slots expired after 20 ms while the client computed, so
the node sent 800 greetings a second from each loop, and the queue of handshakes moved into the client. Its open connections then got no turn.

A login now takes a slot again when it starts TLS, beyond the limit if necessary, for up to 100 ms. Silent clients still hold one for only 20 ms. The price is an estimated 270 TLS logins a second for each loop, instead of 800, from clients 50 ms away.

| Three nodes, 2,500 clients on one core, 2,000 writes/s; two kills on a loaded machine | Before | After |
|---|---|---|
| Seconds below 90% of the load, or with a p99 over 200 ms | 7; 6 | 2; 2 |
| Seconds until every client is connected | 7; 6 | 7; 6 |

**That is not enough for every storm.** With 5,000 clients in two processes and a load average of 80, the stress case still had 9 and 8 such seconds, although its write gaps fell from about 3 s to 0.7 and 0.5 s. Two causes remain:

- **The order of arrival.** One process had no connection for 4 s while the other's pool logged in. Alternating between the oldest and a random connection (`ddd85feb`) shared the logins evenly, but three of its four kills recovered
  more slowly, at a load average over 100. It was not kept.
- **The limit is for each loop.** A node with 32 cores has so many slots that two starved client processes again completed no write for over 4 s. A limit for the whole listener was not tried.

With 1,200 clients, before the change, the case had 5 and 3 such seconds. Their handshakes alone take its two client cores 1.1 s.

A warm-up of logins would save a new primary about 2 processor seconds for 1,200 clients. It would cost as much at every start, and was not built.

## Two limits that seemed miscounted

The accounting is right in both, and was not changed. These explanations come from the code; the logs of the two runs were not kept.

- **An apply lag of 2 s on a healthy replica.** After the faults four nodes run, and three suffice. If the fourth is [left out](left-out-node.md), it serves the state before the cut-over for up to 30 s, and then refuses reads.
  Either breaks a limit. In a local run it needed 13 s, of which 6 went to the merge of the staged writes, at a tenth of the peak load. So a valid run needs all four nodes within a few seconds of the grace period's end.
  A longer grace period for replicas that serve reads would secure that, but the documents promise 5%.
- **Over 0.1% of failed writes.** A write in flight at the kill has an unknown outcome, and counts as failed if it was scheduled before the excluded 2 s. At 30,000 writes/s and 10 ms those are 300, which is
  0.1% of a migration of 12 s, and 0.01% of one at full size. A local run at a tenth of that load had 22, all within 0.3 s before the kill.
