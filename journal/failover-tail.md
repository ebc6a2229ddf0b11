# The seconds after a fault

**Problem.** The main job excludes 2 s after the primary's death. On separate machines the promotion took 45 ms, but the backlog
lasted almost 6 s, and each death or return of a replica made a third of a second's reads late.

All figures are single runs of `bench main-job --rows 3000000 --no-verify` on one set of five 8-core virtual machines about 2 ms
apart. The replica that was restarted is only 4 to 5.5 s old when the primary dies. Runs 1 to 4 had a sampling profiler attached.

| Run | Added to the previous run | Backlog ends, s | Write p99 during, ms | Read p99 during, ms |
|---|---|---|---|---|
| 1 | | 5.8 | 1,437 | 386 |
| 2 | No uncommon traps, on nodes and clients | 4.8 | 723 | 88 |
| 3 | A client machine that only writes; four carrier threads; the primary dies 2 s later | 4.5 | 549 | 586, from a client that lost a fifth of its processor time |
| 4 | Builds pause for 2 s; a fault moves only its own readers; six carriers | 3.0 | 346 | 119 |
| 5 | 96 handshakes at a time instead of 32; no type speculation; sessions in the warm-up | 4.7 | 926 | 131 |
| 6 | Handshakes on threads of their own, 64 for writers and 4 for readers; scheduling classes in the client; five carriers; no pruned exception handlers | 3.0 | 489 | 19 |
| 7 | More committed heap in the client | 2.5 | 186 | 48, with Shenandoah on one reader |

## Causes

- **Deoptimization.** The optimizing compiler leaves out every branch and exception handler that has never run. A promotion, or a client's
  first lost connection, then discards the hot code. Four JVM options turn that speculation off, and about 30 traps remain on a new primary.
- **The client's handshakes.** The JDK takes 3 to 4 ms of processor time for one, and the node about 1 ms for the whole login. One machine stands
  in for a thousand writers. On carrier threads the handshakes also delayed every request, and more of them at a time made that worse.
  The driver creates a TLS context for each connection, so it cannot resume sessions.
- **The client's heap.** In runs 5 and 6 all writes stopped for half a second during a collection in the client. Its heap use peaked
  just below the committed 2 GiB even without handshakes, and the stop did not recur with more.
- **Readers moved without need.** Each change of the serving nodes reassigned every reader whose first choice was down.

Shenandoah was no better than ZGC: that reader was 7 s behind at the end of the warm-up.
