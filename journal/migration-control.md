# Migration control and the cut-over

Figures are from a 32-core virtual machine with a load average of 35 to 80 from other jobs, so they
are upper bounds.

## Events instead of polling

A table of 100 rows must migrate in 200 ms, and any delay after a majority is ready counts against
the main job. One thread on each node therefore makes a step after every applied migration entry,
phase change, message and role change; the 50 ms timer only refreshes estimates. From the deciding
report, the cut-over takes one round trip to reconfirm, the drain of pending writes, and one commit.

| `ALTER TABLE` on 100 rows, five nodes, from PyMySQL | First (ms) | Next seven (ms) |
|---|---|---|
| Rewrite with two indexes | 402 | 154 to 209 |
| Add an index | 103 | 123 to 142 |
| Metadata only | 28 | 14 to 29 |

The first rewrite of a process misses the target, because it runs cold code. Most of the rest is
the build and its fsyncs: on tmpfs the later rewrites took 110 ms. A class-loading log of the first
cut-over showed 7 ms of its 41 ms write hold in the linking of one pattern switch, which created
the event record on the apply thread. That work moved to the migration thread.

## One round trip in the write gap

On separate machines the cut-over held writes for 16 to 40 ms, and the gap in acknowledgements was 20 to 36 ms against a limit of 25. A trace at 3,000 writes/s on
one loaded machine, one run, showed these steps after the last acknowledgement:

| Step | ms |
|---|---|
| Apply the last writes, and check readiness | 1.5 |
| Commit the cut-over entry | 0.9 |
| Apply it | 2.1 |
| Run the first held statement on the new layout | 3.6 |
| Commit that | 2.3 |

A commit takes about 6 ms there, so the two commits are half of the gap. The check exists because one of the last writes could be a conflict. Many changes, the main job's
among them, have none (`ShadowPlan.isConflictFree`). The primary then confirms its readiness before the hold, and appends the entry once the earlier writers have submitted theirs,
which removes the first two steps.

- **The classification is narrower than that for kept indexes:** only copied fields and widened numbers. A wrong answer would commit a cut-over that no node can apply.
- **The hold still lasts until the earlier writers have ended,** because their pending rows have the old layout.
- **The limit of 500 ms ends with the append.** So the primary first checks that its writes are applied within 100 ms, and waits for large transactions as before.
- **The cost:** if the primary's own build fails verification during the hold, the cut-over is committed anyway, and the primary steps down like a left-out node.
  The check only narrows that window, because a build can also fail just after it. No write is lost, and a conflict-free `RowConverter` has no step that rejects a row.
- **Rejected:** releasing the writes when the entry is appended. Statements would need the new layout's keyspaces and caches before apply has published them.

Commit 16dd2063 has the trace, and a switch between the two ways. At peak load on one machine, with a million rows and **one run each**, the gap was 21.7 ms with the check and 11.9 ms without.
The first run waited 11 ms for its earlier writers, which other runs did not, and gaps with the check have ranged from 9 to 26 ms there. So the gain is not established; separate machines were not measured.
Without the check, the release waited 3.5 ms for an event loop to end the earlier writers.

## Grace period

A fixed minimum of 2 s would add a third to a 6 s migration whenever one node is late. The primary
waits only for a node whose estimated remaining time, less its apply lag and 100 ms, is positive
and fits in what is left of the period. The lag counts because a lagging node keeps building until
it reaches the cut-over entry. A node without an estimate gets no grace, which is why small
migrations often list healthy nodes as not yet ready; those block for a few milliseconds. That was later changed: the 100 ms are no
longer subtracted, and a node without an estimate gets that long. A replica that is current now gets [much longer](build-order.md). Under a row limit, [nodes catch up](returning-nodes.md) long before the end.

A switchover closes client connections, and the primary is normally the last to be ready because
it has the most other work. It is therefore replaced only if its build failed, or it both stayed and
remains 15 s behind.

## Large writes and the switchover

`LargeStatementIT` with seed 204, eight clients and a heap of 1 GiB caused such a switchover. The first guesses, the
pacer's floor and nice 10, were wrong. In 19 of 30 thread dumps the primary's build waited for a drain step, and in 18 of
those the apply thread was in a client's write. It ran one task for each write, so a build copied 512 entries while a
statement added up to 100,000. Replicas that had finished before the statement were ready.

| Change, cumulative | Seed 204, one run each on an overloaded host |
|---|---|
| The apply thread queues the next drain step itself, and after a write of 10 ms or more gives tasks as much time. The estimate must exceed the threshold for all of the 15 s, and an unknown one gets 2 minutes. | No switchover in 100 s, but one query with thousands of aggregates was planned in quadratic time, outside `max_execution_time`, while the others waited for memory or locks. |
| Aggregates are found by hash. | A switchover after 18 s in the merge phase. Starting a task still waits for a whole write, several times for each index. |

So an apply lag of 250 ms on the primary now restarts the 15 s. The cost: a primary that lags this often for another
reason, such as a slow disk, keeps its role while its build progresses, and the migration takes longer.

## Planning a queued statement late

A queued statement is stored as text and planned by the primary when its turn comes. Planning it at
submission would refuse a statement that uses a column from an earlier migration, and would be
wrong if that migration rolled back. The cost is that a queued metadata-only change takes three
entries instead of one. The plan, not the text, is in the start entry, so replicas never parse.

## Snapshots carry no shadow table

The starting design had a ready node install only a ready snapshot. Instead, preparing a snapshot
removes all node-local state, and the node builds again. No safety rule depends on readiness,
because a node cannot apply the cut-over without a verified table. The cost is time: if a node
that was counted as ready installs a snapshot from before the cut-over, a majority may for a while
have no node that can serve at once.

## Estimates

Disk space is twice the source's size, scaled by the conversion of its first 64 rows. The time of
[dry-run-estimate.md](dry-run-estimate.md) covers the estimate of the time.

Refusal, suspension and restart were tried on five nodes that shared a 1.5 GiB tmpfs: the start was
refused with error 1021; filling the file system during the backfill emptied every node's build
directory while a write still succeeded; and the migration completed once the space was back.
