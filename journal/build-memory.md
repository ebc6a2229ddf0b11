# The memory of builds

Each build sized its buffers as if it were alone, and as if rows were small. Every node runs the same builds and resumes
them at a start, so each of these kept a whole group down: [large rows](bugs/bug-rewrite-of-large-rows-exhausts-heap.md),
[JSON](bugs/bug-json-conversion-exhausts-heap.md), [concurrent builds](bugs/bug-concurrent-builds-exhaust-heap.md) and
[the history](bugs/bug-finished-migrations-exhaust-heap.md).

## Buffers

`BuildMemory` has one slot for each build thread of the node, whatever the number of builds. A single build therefore runs as
before. Each build has at most one task in the queue for a slot, so builds take turns, and an urgent one goes first. Polling for
a free slot was rejected: the build that has just finished a task would always win it.

## Rows

The size of a row is known only to the code that reads or converts it. These options were considered, and only the last was built:

| Option | Problem |
|---|---|
| Assume rows of 16 MiB for each table with a `BLOB` | One task at a time on small nodes, also for ordinary rows |
| Estimate from a sample or from the index of a table file | Misses rare large rows, compressed ones, and conversions that expand |
| Repeat the task through RocksDB once it finds a large row | Needs the task's snapshot, which is closed early on purpose |
| Reserve just before the allocation | Tasks that each hold a part of the pool could deadlock |

A reader calls `RowMemory.reserveRow` for a row above 64 KiB, and the task is charged ten times its size from an eighth of the
heap. One task at a time may exceed the pool, and never waits, which rules out the deadlock. A row above a sixteenth of the heap,
and above 17 MiB, fails the build. The worker process never waits, and returns such a task to the node.

A merge of table files held up to three copies of a row for each level, which no fixed factor covers. `LargeBlock` leaves large
values in the file until their entry is selected.

The apply thread cannot wait. It converts one row at a time, so it only has the limit, and frees its buffers after a large row.

## Definitions

The manual allows 4,096 tables of 1,017 columns, which took 1.1 GB. Tables with equal columns now share one list. Four million
different columns cannot fit in 512 MiB in any form that statements can use directly, so `CatalogBudget` refuses growth beyond a
quarter of the heap. The primary checks that before it logs the change. A check in apply would make nodes with different heaps
diverge.

## A second defense

`CrashGuard` delays, and at the third crash in a row fails, the builds of a node that has run out of memory. Counting the starts
without progress was rejected, because a paused or rate-limited build under repeated kills looks the same. The JVM instead creates
a file through `-XX:OnOutOfMemoryError`. The kernel's out-of-memory killer leaves no such record, and counts as an ordinary kill.

A delay is not enough, because apply converts rows for a build while it replays the log. Failing at the first crash is too much,
because a query can be its cause, and a build can hold 20 hours of work. With a heap of 90 MiB, the check of a row that did not
fit ended three nodes three times each, also during the delay. They then served, and the migration had rolled back after 34 s.
