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

## Rules and constants at commit 76fbdddb

| Resource | Limit | Beyond it |
|---|---|---|
| SQL connections of a process, routed sessions included | About 8,000: one for each 128 KiB of heap, at most 10,000 | Error 1040 |
| Routed sessions that have been idle since their node changed | As many again on each node | `KILL` and `wait_timeout` miss them until there is room |
| Logins that one event loop has begun in the last 20 ms and not finished | 16 | A connection waits for its greeting |
| Time to log in | 30 s | Connection closed |
| Time without a command, also in a transaction | `wait_timeout`, by default 8 hours | Connection closed |
| Packet before the login | 16 KiB | Error 1153, connection closed |
| Packet | 64 MiB | Error 1153, connection closed |
| Streamed parameters of one execution | 64 MiB | Error 1210 |
| Large requests, prepared statements and cursors (40 KiB each) of a process | 128 MiB: an eighth of the heap | A request waits; the others get error 1041 |
| Requests that wait for that memory | 60 s in which none is admitted; 256 MiB of their first bytes | Error 1041, connection closed |
| Pipelined commands of a connection beyond the next four | Share those 256 MiB | Error 1041 after the earlier responses, connection closed |
| Pause while sending a large request | 60 s | Connection closed |
| Memory of all running statements but the largest | 85 MiB: a twelfth of the heap | They wait; error 1041 after 90 s in which none releases memory |
| Unread responses of a process | 128 MiB: an eighth of the heap | A connection with a response over 16 KiB is closed, after error 1041 (1180 from a router) where possible |
| Time to read the next part of a large response | 60 s; 5 s while others wait for its statement's memory; 2 s while unread responses have three quarters of theirs | Connection closed |
| Prepared statements of a connection | 16,382 | Error 1461 |
| Syntax trees and plans of the distinct prepared statements of a node | 128 MiB: an eighth of the heap, about 18,000 short statements | Error 1041 |
| Cursors of a connection; temporary file of a cursor | 32; 1 GiB | Error 1041 |
| Long statements computing at once | Half the processors | They take turns |
| Long statements waiting for their turn | 512 | Error 1041, except for the end of a transaction, and an admin's `SHOW` or query of system tables |
| Short statements in a lasting backlog | 512 | Error 1637 |
| Requests that a router holds for one group | 64 MiB; 15 s | Error 1290, or 1180 if already sent |
| HTTP connections; request body | 256; 1 MiB | Refused |

A statement is long once it has read about 600 rows, or done as much work on expressions. Its first 64 KiB need no
shared memory. Short statements never wait for a long one's turn, and requests and
responses of up to 16 KiB need no shared memory, so point reads and writes continue under overload. Results are streamed
and have no size limit.
