# Reads leave a congested replica

**Decision: a router lowers a replica's share of the sessions while its reads queue up and another replica answers sooner.**

## Problem

On separate machines, the routers of two zones each sent 25,000 reads/s to the one replica of their zone. Both were saturated for minutes, one with disk reads of 30 ms, and the third zone's replica got no read.
Neither counts as [slow](slow-nodes.md), because their load is the cause.

## Options

| Option | Verdict |
|---|---|
| The replica with the fewest outstanding requests, for each request | Not built. A session has state, so each move is a login on the node and a wait for the index that it has seen. |
| Ignore zones | Not built. Most reads would pay a round trip, and a slow replica would keep its quarter. |
| **A share that follows the measured latency** | Chosen. The slow start already had shares, and rendezvous hashing moves only the sessions at the margin. |

Every 100 ms, `ReadBalancer` takes 15% off the share of a replica that has four reads in progress and a mean latency above 1.5 times the best one's plus 1 ms. It adds 1% while the replica is about the best. The latency includes the
round trip, so a distant replica is chosen only if it is faster with it. A replica without reads is assumed to take 2 ms, which lets a few sessions try it every 10 s.

## Results

In the queueing model of `ReadBalancerTest`, a replica with 167% of its capacity is relieved within a second. Beside replicas that are 60 ms away, the trials take under 3% of the reads.

On a loaded machine, one of four replicas got 5% of its processor, in one run. Read p99 was 101 ms in the first second, 34 in the second and 21 in the third, before the node found itself slow. **The case of the problem, with zones and at peak load, was not run again.**
A replica that gets its first reads has cold caches, so it may at first look no better.

## Rules and constants at commit 76fbdddb

A replica that receives thousands of writes a second shows them in steps of up to 8 ms.
Each connection to the read address uses one replica, in the router's `zone` if that has a usable one. While reads queue up on a replica and another answers
sooner, round trip included, connections move to that one within about a second, in any zone. A replica is not
used while it is drained, slow, more than about 1 s behind, or silent for 1 s. A connection moves between statements, unless
it has a transaction, table lock or cursor. A replica that returns gets its share of the connections over 10 s, while its
code and caches warm up. If its replica dies, freezes, stops serving reads or has a disk that hangs for 4 s, a running read is retried on
another. When no replica qualifies, reads go to the primary, at most 16 at a time from each router; the others wait in order.

`KILL` takes the id from `CONNECTION_ID()`. For a connection to the read address, send it as text with a literal id to
the read address of the same router, as JDBC query timeouts do. An idle connection follows its node's failure at once, so `KILL` and `wait_timeout` keep applying to it, except at the read address while no replica is usable.
The functions of named locks get error 1290 at
the read address.
