# Large transactions and false promotions

**Problem.** Concurrent transactions of 60 MB sometimes caused a promotion. Garbage collection logs showed the primary's
1 GiB heap full. Each entry was copied for the log and for the peers, left the cache once it was durable, and was then read
back by apply and by each replica. A commit also returned its memory to the shared pool before it was applied.

Five new nodes and the clients shared one 8-core machine. One run each unless stated, so only large differences mean anything.

| Change | 6 clients, rows of 1 MB: full collections, largest heap after a collection | 2 clients, rows of 200 bytes |
|---|---|---|
| None | 24; 1,007 MiB | **Promotion** after pauses of 334 and 350 ms |
| Frames share large payloads, large entries stay cached until applied, and memory is charged until then | 50; 983 MiB | No promotion, but pauses of 231 and 306 ms |
| Also: transactions over 8 MiB commit one at a time, and the primary announces long pauses | 6; 749 MiB | No promotion in three runs with 36 commits; pauses of up to 405 ms |

My first guess, that the copies alone filled the heap, was wrong. With small rows, a young collection copies about 300 MB
of live locks and row images, and a second collection can follow at once. No bound on copies removes that pause.

| Option for that pause | Verdict |
|---|---|
| A lower transaction limit | Not built. It moves the problem to slower machines. |
| A longer timeout | It would miss the 700 ms target for a frozen primary. |
| Three times the timeout, only while sessions hold over a tenth of the memory pool and for 5 s after | Chosen. Small statements never use the pool, so the timeout at peak load is unchanged. |

Transactions that together exceed the pool are refused with error 1197. With 12 clients in step, all 12 were refused.
With all five nodes and the clients on 2 cores, a collection took 1.6 s and still caused a promotion.

## The gap in other writes

An update of 100,000 rows is one entry of 20 MB, and every later write commits after it. We logged the time of each step on five nodes of a loaded machine.

| Step | Before, ms | After, ms |
|---|---|---|
| The primary encrypts and sends it, until two replicas have it | 68 to 120 | 70 to 122, at twice the load average |
| The second replica writes and syncs it | 62 to 160 | 47 to 61 |
| **The primary loads it from its log again** | 60 to 100, in three of four entries | 0 |

**The reload was a bug.** The cache kept a large entry until its apply, but evicted everything before it. Small entries of the same batch are in the same frame on disk, so apply loaded all 20 MB to
read them, and only then were the replies sent. It showed as a replica that queued the entry before the primary did. `TailCache` now keeps those entries too.

**The four copies were sent together,** so all ended last. `SliceScheduler` sends the oldest frame first, and gives each other connection a slice every 25 ms as its sign of life. I expected that to halve the first step.
But one connection alone took 47 to 53 ms, so the second replica gains less.

**The goal of 100 ms is missed.** The longest gaps in two series of three updates were 364 and 376 ms before, and 289 and 176 ms after. The host was too loaded to separate the two changes.

What remains is the transfer and one write of 20 MB, which took 32 to 48 ms with the disk to itself, and collections of 30 to 120 ms on the primary. Only a transaction of several entries would let other writes pass.
Apply, snapshots, the archive and the binary log would all have to join such entries, so it was not built. The after images are already stored as differences.

## Point writes behind a slow apply

With five nodes on two cores, the apply of 140,000 rows takes about 7 s. Early replies ended after 2.8 s, which assumed 10 MB/s, and point writes stopped for up to 8.7 s. Each applied part now restarts that time.
That alone left gaps of 6 to 7 s behind half of the large entries, from the moment of their commit. The probable cause is a consistency check's entry behind the large one, which suspended early replies ([write-tail.md](write-tail.md)).
With both changes, the longest gap of three nodes on one core was 1.6 s. The rarer entry that saves a check's state still suspends them, as does DDL.

## Repeated pauses

On those two cores, the primary's pauses were 0.3 to 0.9 s several times before one of 1.4 s deposed it.

| Option | Verdict |
|---|---|
| A multiple of the longest recent silence | One pause would delay the failover from a primary that then freezes, which `PromotionScenarioTest` forbids. |
| The primary announces a duration | Not built. It needs a new message, and replicas already see the silences. |
| **Five times the longest silence, up to 4 s, after two of at least 200 ms within 30 to 60 s** | Chosen. It applies only while the primary announces long pauses. |

The price is a failover of up to 4 s if such a primary freezes. A crash is still detected at once. One safepoint of 4.9 s was seen, which would still cause a promotion.

| Stress case on two cores of a loaded machine, one run each | Promotions | Longest pause of the primary, ms | Longest gap in point writes, ms |
|---|---|---|---|
| Before | 4; 0 | 4,873; 1,053 | 11,405; 8,700 |
| After (`b91af65a`), without the change to a check's entry | 0 | 1,254 | 7,328 |
| After, with it | 0 | 3,027 | 9,019; 1,967 in its first half |

The gap of 9 s was not traced. In that run the bulk load before the updates raised the epoch by two.
