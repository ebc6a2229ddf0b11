# Requests to a busy node travel in batches

**Decision: a node whose processors are mostly in use says so, and routers then send on a common clock, at most once in the latency of their fastest request and at least every 2 ms. A replica answers on such a clock too.**
At peak load on separate machines, that frees about 0.7 of a replica's 8 cores and 0.3 of the primary's. The median read takes 1.5 ms longer, and its p99 is no higher.

## Problem

A replica with 17,000 reads/s spent 1.7 cores in its event loops, and 2.1 in interrupts and the machines' tunnel. A replica without reads spends 0.65 there. Four routers with four loops each have 16 connections to it, each with about 1,000
requests a second, so nearly every request and reply was a packet of its own: 19,000 in and 16,000 out. The [earlier tick](headline-runs.md#each-change) had delayed the node's polls, which saves no packet, and only its loops had been counted.

## Experiment

Commit `a44fc40f` reads its settings from a file. Five 8-core nodes with 2 GiB, 2 ms apart, 12 million rows, peak load on three replicas, during a throttled migration. All machines changed the settings together every 12 s.
These are the means of about two periods each, from one run that was not verified. *Affinity* sends all sessions of a router's loop to one or two replicas.

| Interval in the router; in the node, ms | Affinity | Replica: loops + network, cores | Its packets in; out, 1,000/s | Primary, cores | Read p50; p99, ms | Write p50; p99, ms |
|---|---|---|---|---|---|---|
| None | No | 1.71 + 2.13 | 19; 16 | 3.70 | 4.2; 13 | 10.1; 20 |
| 2; 0 | No | 1.60 + 1.79 | 11; 12 | 3.34 | 4.8; 12 | 10.4; 19 |
| 1; 0 | Yes | 1.52 + 1.78 | 10; 11 | 3.57 | 4.3; 11 | 9.9; 20 |
| 2; 0 | Yes | 1.42 + 1.66 | 8; 9 | 3.40 | 4.6; 10 | 10.7; 21 |
| 2; 1 | Yes | 1.47 + 1.47 | 7; 7 | 3.36 | 5.2; 11 | 11.1; 21 |
| 2; 2 | Yes | 1.42 + 1.26 | 6; 6 | 3.37 | 5.7; 11 | 11.8; 22 |
| **The product,** on other machines with 32 million rows | No | 1.6 + 1.4 | 8; 8 | | 5.9; 11 | |

Affinity alone changed nothing in an earlier cycle of the same run. A reader's machine saves about half of its network time too.

## The rule

| Condition | Why |
|---|---|
| The node has had under 45% of its processors idle for about a second, and not yet over 70% | An idle node gains nothing, and a client with a fixed pool would lose throughput to the wait. |
| Three requests are in progress on the connection | Otherwise no packet is shared. |
| The interval is at most the latency of the fastest request, and at least 0.26 ms | Within a zone or a host, 2 ms would be many round trips. |
| It is a power of two, and ends at a multiple of the process's clock | All connections of a process then wake the network once. |
| To a primary it is at most 1 ms, a statement in a transaction is sent at once, and the replies do not wait | A transaction holds its locks meanwhile, and commits already group the replies. |

The flag is a trailing field of `NodeState`, which a router of 0.3.0 ignores. A node gets the new frame only after it has set that flag, so the two releases can be mixed.

## Not kept

- **Affinity** is worth another 0.3 cores. But it moves up to twice as many sessions when a replica leaves, and its balance needs the read sessions to be spread evenly over the loops, which a client that opens its two pools alternately defeats. After the batches, the primary limits the group.
- **Longer batches of the log** would [save the primary 0.2 cores](commit-path.md#batch-interval) and some network time, for 1.2 ms on every write. Not tried again.

## Limits

The tunnel makes a packet dearer here than on a real network. Only the loops' share, 0.1 to 0.3 cores, is certain elsewhere. Direct connections gain nothing. Clients with a fixed pool can wait up to twice as long for a short request while their node is busy; that was reasoned, not measured.
