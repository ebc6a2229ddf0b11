# Admission control

**Decision: once a backlog of over 2,048 statements has persisted, a node admits new transactions at a rate just below its measured capacity, and refuses the rest.
Statements above 8 KiB are never refused, and wait in a queue of their own.** The goal, 80% of the capacity within a second at 2 and 5 times the capacity, is met only where a refusal is much
cheaper than a request. For point writes it is not.

Unless stated, figures are single runs on a machine with a load average of 20 to 110 on 32 cores, so only large differences mean anything. The clients are a pool of 4,000 connections, fed in an open loop,
that drops a request after 1 s.

## Problem

With a primary on two cores and a capacity of 37,000 writes/s, throughput held at 2 and 5 times that load, but 346 and 0 writes a second were answered within a second.
The node answered each in 110 ms. The rest was spent in the clients' pool, which the node cannot see: a connection has one request at a time, so an overload and a closed loop look alike.

## Options

| Option | Verdict |
|---|---|
| A limit on running statements | Not built. When the processors are the limit, requests wait in their sockets, and a cached read is never seen running. |
| Refuse what has waited too long, as CoDel does | Not built. A client that retries at once would turn all processor time into refusals. |
| Refuse in the router | Not built. Direct clients need it too, and only the node knows whether a transaction has begun. |
| **A rate limit with a floor of 82% of the throughput during the backlog** | Chosen. Admissions accrue with time, so refusals get only the time that is left. |
| Error 1041 | It also means that a statement is too large, which no retry cures. |
| **Error 1637**, MySQL's "too many active concurrent transactions" | Chosen. Connector/J under HikariCP, through a router, threw a plain `SQLException` and kept its connection. |

The delay of a statement is its time in the node plus the length of its event loop's last iteration. Long statements and those that wait for locks are left out. Little's law gives the number
of waiting statements from the sum of the delays, so a request costs two clock readings and four striped counters, and no thread is needed. That cost was not measured.

A backlog must last 1.5 s, plus four times the stall that began it, without a falling delay. A run of the main job with such a backlog has already broken its latency limits. Nothing is
refused for 15 s after a start or a change of the primary, because recovery has taken 11 s.

## The threshold

It was first 512 statements. A review found that a closed loop of 1,200 or 2,000 connections, such as a bulk load or the main job's clients, then got error 1637 in the model.
The node cannot tell them from a pool that overflows, so the threshold is a trade: 2,048 spares them, and leaves smaller pools without refusals, which did little for them anyway.
The measured delays can count a statement twice, so the node also needs that many open sessions. Once refusing, it still aims at 512.

Sparing sessions that have never been idle was rejected: a pool that reuses its most recent connection has mostly such sessions when an overload begins.

## The limit of refusing

With capacity 1, load *k* and a refusal that costs *r*, the pool drains only if the node admits at most (1 − *kr*) / (1 − *r*). For 0.8, *r* must be below 0.17 at twice the capacity, and below 0.05 at five times.

**I guessed 10 µs for a refusal, and it took 20 to 30**, against 55 for a cached write and 115 for a cold one. The profile is flat, with a third in the kernel: each refusal reads and writes one of 4,000 sockets.

| Load | Completed, of the capacity | Within 1 s, of the capacity |
|---|---|---|
| Model with *r* = 0.03, 2 and 5 times (`LoadShedderTest`) | Over 80% | Over 80% |
| Cached writes, about 0.8 and 2 times; the run had underestimated the capacity | 21,000 and 28,600/s | 21,000 and 770/s |
| Cold writes on two cores, 2 times | 85 to 99% | 14 to 28% |
| The same, 5 times | 88 to 93% | 0 to 2% |

On a quiet machine, with an earlier controller (`de9dcc72`; `31c5f477` has a floor of 70%), one run each of 12 s. The capacity was measured on cold code, so the true overload was lower than stated.

| Primary | Floor of 85% | Floor of 70% |
|---|---|---|
| Two cores, direct | Almost nothing in time at 2 and 5 times | 0 to 64% in time at 2 times; nothing at 5 |
| One core, direct | In time again from the 11th second at 2 times; nothing at 5 | All in time at 2 times; nothing at 5 |
| One core, through a router | Over 100% in time from the 10th or 11th second, at both | The same |
| Two cores, through a router | Nothing refused and nothing in time | The same |

A router's shared connection makes refusals cheaper for the node. In the last row the queue was not in the node, so probably in the router, **which has no admission control.** The lower floor did better on one core. It was not
chosen, because it also costs that throughput wherever refusing is futile. Only a bounded queue in the client avoids the cost.

## What failed

- **A fixed delay of 50 ms as the signal while refusing.** Refusals made the loop's iteration shorter than that while the pool was still full, so the limit rose too early. The model showed it. Refusals now count as waiting statements.
- **Lowering the capacity after any sample without a refusal.** Each garbage collection lowered it further. It now takes a second of such samples.
- **Trusting the first measurement.** A closed loop of 4,000 connections reached the limit while the code was cold, and stayed at 13,500 writes/s of 27,000. Refusals that end no backlog within 10 s now pause for 4 to 10 s, which measures again. A limit of 6 s was too short for a queue that was draining. The cold runs above had that limit.
  With 10 s throughout, the cold run at five times completed only 69% of the capacity, so the time counts double while refusals are fewer than admissions.

## Bulk statements

Batch inserts filled the heap with parsed rows and pushed apply beyond 150 ms, after which every reply waits for it. Now 2 MiB of statements are between parsing and apply, and the others wait without a thread.
A statement returns its share when it blocks, or after 1 s, so the queue takes part in no deadlock.

| Beside 1,000 point updates/s | Updates within 1 s, before | After | Refused batches, before | After |
|---|---|---|---|---|
| 200 connections with 250 rows each | 7 | 1,001 | 0 | 0 |
| 2,000 connections | 113 | 843 | 3,597 | 0 |

The batches ran at 86,000 and 58,000 rows/s before, and 63,000 in both after. With 6,000 connections, 377 of 3,000 updates a second were in time instead of 149; the waiting packets still take 130 MB of the heap. The price is that one large row waits behind a flood of batches, and that such a flood is not refused.

## Stalled clients

Each stalled scan kept 256 KiB of statement memory for rows that the pool of unread responses counted too, so 270 of them blocked every statement above 64 KiB. A stream now returns that memory,
an event loop's result needs none, and the clients that have been stalled longest are disconnected when the responses fill three quarters of their pool. With 400 stalled clients no other statement was blocked.

## Large transactions

An update of 100,000 rows stopped other writes for 1,053 ms.

| Change | Longest gap: one client; six with 40,000 rows each |
|---|---|
| Writes behind an entry of 2 MiB or more are acknowledged during its apply, up to 8 MiB of them | 289; 1,056 ms |
| Also: a statement keeps its rows encoded, and G1 has two mixed collections instead of eight | 202; 384 ms |

The 1,056 ms were evacuation failures and a full collection from 1,022 to 147 MiB: no marking starts during mixed collections. The last two changes were not measured apart. Two clients with 100,000 rows had gaps of 299 and 646 ms.

**The goal of 100 ms is missed.** Collections of 300 ms remain, each time when the heap grows and touches its new pages inside the pause. A full initial heap would take that memory from the row cache. The entry of about 20 MB also precedes
other writes in the log, which only a transaction of several entries would avoid. Reads on the primary still wait for its apply.

**With five nodes on two cores of the loaded machine, two concurrent updates of 140,000 rows still depose the primary,** in two of two runs. Marking falls behind, and a collection of 1.7 to 2.6 s exceeds the announced 1,350 ms.
A timeout that follows the primary's recent stalls would cover that. It needs a new peer message, and was not built.

A review then cut the objects of an updated row from ten to seven, and built entries in chunks. **The case still promotes,** once in one run before and once in one after, on two cores that a load average of 130 shared.

| Run | What preceded the promotion |
|---|---|
| Before | A collection of 700 ms that grew the heap, and then 1.3 s in which the replication thread did not run |
| After | Marking fell behind, the young generation filled the heap, and four evacuation failures led to a collection of 1,665 ms |

On a quiet machine with 16 cores, one run each, the longest gaps beside 100,000 rows were 227 and 494 ms, with pauses of at most 58 ms. **So collections are not most of that gap,** as we had guessed.
The replication and fsync of the one large entry are the suspect. With `-XX:NewSize=32m -XX:MaxGCPauseMillis=30` the gaps were 294 and 197 ms. Such a young generation might also avoid the evacuation failures, but was not tried on two cores or under the main job.
A longer timeout after recent stalls needs no new message, since replicas measure silences, but it would break the 1,450 ms that `PromotionScenarioTest` requires.

## Rules and constants at commit 76fbdddb

A node refuses statements with error 1637 (SQLSTATE HY000) once more than 2,048 have waited over 50 ms for 1.5 s, or for up to 10 s after a stall. It then admits at least 82% of what it completed
meanwhile. Reads and writes have separate limits. A refused statement had no effect, and its connection and transaction stay open. Retry it after a random pause.
`-Dquorate.overload.max.concurrency=N` in the nodes' `QUORATE_JAVA_OPTIONS` replaces that number: down to 512 to protect smaller pools, or higher for a bulk load with more connections.

These never get that error:

- Any statement on a node with at most that many sessions, or in the first 15 s after a node's start or a change of the primary.
- A transaction after its first statement, and a session that holds a lock.
- Statements without user tables, such as `KILL` and `SHOW PROCESSLIST`; DDL; imports.
- Statements above 8 KiB, such as batch inserts. They wait in order, so that only 2 MiB of them, or four, delay point requests.

A node cannot see requests that wait in an application's pool, so give that wait a short timeout. A refusal also costs a quarter to half of a point write. From about twice the capacity in point requests,
refusals no longer empty a pool's queue; the node then keeps its throughput, and refuses only intermittently.
