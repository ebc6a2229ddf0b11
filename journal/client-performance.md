# Router cost and sysbench

These are the first measurements, with one node connection for each session. [router-cost.md](router-cost.md) continues them.

None of these runs had an idle machine. "Shared" is 18 of 32 cores while the other 14 were saturated. "VMs" is one
8-core machine for each node, the router and the client, with TLS on every link and a 2.5 ms round trip when idle.

## Exactly once under load

`quorate bench failover --router`, and `quorate bench load --router` while a script killed the primary every 8 s and, in
between, reset all of the router's connections to it with `ss -K`. No run had a client error or a lost or repeated write.

| Where | Writes/s + reads/s | Faults | Write gap: median, worst |
|---|---|---|---|
| VMs | 12,000 + 6,000 | 20 switchovers | 103 ms, 175 ms |
| VMs | 12,000 + 6,000 | 22 kills and 22 resets of 301 connections | Not recorded; the slowest write took 1.4 s |
| 14 overloaded cores, tmpfs | 3,000 + 3,000 | 20 switchovers | 136 ms, 285 ms |
| 14 overloaded cores, tmpfs | 3,000 + 3,000 | 20 kills, with one replica dead | 147 ms, 1,392 ms |

There is no verified run at peak load, 30,000 + 50,000. On the shared cores the group held that load directly but not
through the router, and neither of two fault runs there finished its verification. On the VMs, one router carried about
28,000 requests/s; a direct round trip from its machine then took 8 ms.

## Router cost

The target is 0.2 ms at p50 at peak load. It was not shown.

| Setting | Direct | Through the router |
|---|---|---|
| Shared, sysbench point selects on 64 connections, no TLS; mean latency from the rate | 0.88 ms | 0.93 ms |
| VMs, idle, alternating point selects, p50 of four rounds | 6.16 to 6.53 ms | 0.45 to 0.61 ms more |
| VMs, saturated, the same | 12.7 to 15.3 ms | 0.3 to 1.5 ms more |

At about 70,000 requests/s the router used 2.8 to 3.7 cores. Its profile has 56% in `sendto`, mostly waking the receiver,
17% in `epoll_wait` and 5% in `recvfrom`; encoding and decoding are each under 1%. Each request costs it two reads and two
writes. A node makes one of each: `strace` counted 2,096 and 2,120 for 2,000 queries. The remaining option is to multiplex
sessions over one connection to each node, so that writes coalesce. It needs flow control for each session, and was not built.

## sysbench

Shared cores, 64 threads, 300,000 rows, `--rand-type=pareto`, one run of 4 to 6 s each, minutes apart. MySQL 9.6 had four
semi-sync replicas and waited for two. All statements went to the primary. Quorate had four SQL event loops.

| Transactions/s | MySQL | Quorate | Through the router |
|---|---|---|---|
| `oltp_point_select` | 269,694 | 72,387 | 68,825 |
| `oltp_read_only` | 9,316 | 2,722 | 3,452 |
| `oltp_read_write` | 583 | 1,020 | 766 |
| `oltp_write_only` | 634 | 1,444 | 922 |
| `oltp_update_index` | 1,676 | 20,874 | 23,999 |
| `oltp_update_non_index` | 1,634 | 26,150 | 25,108 |
| `oltp_insert` | 4,745 | 26,799 | 27,363 |

The worst gap is in reads. In `oltp_read_only`, the four event loops were 92% busy, almost half of it in RocksDB iterators.
Three 3 s runs of each build, one build after the other:

| Event loops | `oltp_point_select` | `oltp_read_only` |
|---|---|---|
| 4 | 72,253 to 74,088 | 2,288 to 2,662 |
| 8 | 77,175 to 90,471 | 4,254 to 4,476 |

A node now has up to eight loops, or six on loopback, where five nodes share the host. Point selects gained little, probably
because each waits for a majority to confirm the primary, which MySQL does not do. A clock-based lease would remove that
wait, but no safety rule may depend on clocks. Reads on replicas do not wait.
