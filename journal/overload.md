# Overload

## Problem

Overload must shed requests and never cause a failover. We ran one group and its router on four shared cores, applied each
load below through the router, and watched the epoch and one client that made point updates. Each row is one run on a busy
machine, so only the large differences are meaningful.

| Load | Before | After |
|---|---|---|
| 600 clients scanning 50,000 rows | Point update p50 671 ms | 8.7 ms; 85 scans refused with error 1041 |
| 300 clients that stop reading 4 MB rows | The primary ran out of heap; failover | Connections closed; no failover |
| 400 sessions with a 4 MB user variable | The router ran out of heap | 367 refused; no process ended |
| 30 inserts of 8 MB; 4 inserts of 2 million rows; 4 `IN` lists of 10 million values | Run or refused with 1041 | Not changed |

## Changes

**Worker slots.** Each long statement had a runnable thread of its own. They now share half the processors through a fair
semaphore, yield it every 600 rows, and release it while they block. A fixed thread pool would have been simpler, but lock
waiters and slow readers would fill it. The cost: that scan load took 29 s for 515 scans, against 15 s for 728.

**Memory pools.** Unread responses, user variables and the session state in a router are charged to pools that follow the
heap size.

The response pool alone did not stop the primary from running out of heap, and neither did dropping the rows of statements
that wait for a worker. The remaining cause was the new semaphore: a worker yielded directly after computing a 4 MB value,
so 300 of them held one each in its queue. Workers now yield only after a small unit of work.
