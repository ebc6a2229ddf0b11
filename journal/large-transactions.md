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
