# Range locks

## Problem

Release 0.1.0 found rows in applied data and locked only the matches. A `SELECT SUM(amount) ... FOR UPDATE` that had waited
missed the row that the previous holder had inserted, and eight clients overdrew 200 of 200 accounts. Nothing kept new rows out
of a range. A sort with `LIMIT 10` locked every row, and failed on 3 million. Point writes must not pay for the repair.

## Options

Only the last was built; the others were rejected by analysis.

| Option | Outcome |
|---|---|
| InnoDB's next-key locks | Every insert needs its successor in every index, which is one RocksDB seek each. Lock memory grows with the rows read. |
| A shared, sorted map of unapplied keys for each index | Every write encodes all its index keys and updates shared trees, whether or not anybody scans. |
| Row locks, and ranges without a mode that only block writes | Two `FOR UPDATE` scans with different filters both pass, and then deadlock where MySQL runs them in turn. |
| Lock the whole range before the scan | The holder of the first row deadlocks with the waiting scan as soon as it inserts. `LIMIT 1` blocks the whole table. |
| Lock and validate in batches | Unvalidated batches make `SKIP LOCKED` skip free rows, and pollers can starve a row's holder. |
| **A range that grows with the scan, and collects the writes ahead of it** | Chosen. |

A writer checks the ranges only if its table's partition has any. A scan pays instead: it visits the table's unapplied
transactions once for each range. Their keys are read through the row locks, which have the pending images, so a scan no longer
waits for apply. It keeps at most 256 such keys, and opens a new view after those.

At `READ COMMITTED` the same range only observes. A write behind the scan repeats it under the row locks that it has. This is
stricter than MySQL, which misses a debit whose key is below the awaited row.

## What failed

- **Writers starved.** Eight clients that each lock an empty range and fill it took 58 s for 100 ranges: each deadlock victim
  locked the range again before the survivor could insert. A writer that has outlasted one blocker now makes new readers wait,
  and the five tests of that class took 14 s together instead of 64 s. Priority from the first wait would block readers that MySQL
  lets pass. The priority first ended with the wait, and on a loaded machine a reader then overtook the write.
- **An upsert released the absent primary key** when its duplicate was in a later index. The replay in commit order found it at
  seed 22: another transaction inserted that key, which changes the row that the upsert should have updated.
- **MySQL 8.4 and 9.6 are wrong** for `k IN (0, 29) ORDER BY k DESC, id DESC LIMIT 1` through the index on `k`, without any
  concurrency. The generator omits that form.

## Checks

`TransactionDifferentialIT` with 60 seeds: 6,060 outcomes in lockstep with MySQL 8.4 (587 lock waits), and 6,303 replayed in commit
order (1,624 waits), with no difference. On a five-node group, `UPDATE`, `DELETE` and `FOR UPDATE` with an unindexed `ORDER BY` and a
`LIMIT` work on 3 million rows at both isolation levels.

Point inserts and updates, 50,000 after as many for warm-up, on the test engine's event loops, alternately. The machine was
overloaded, so the times include much scheduling and resolve no difference below about 15%.

| | Thread CPU time for each write, µs | Allocated bytes |
|---|---|---|
| Before | 35.8, 34.8, 40.2 | 3,862, 3,819, 3,817 |
| With range locks and [table locks](table-locks.md) | 37.6, 35.7, 30.5 | 4,046, 4,046, 4,033 |

The cost of range statements at peak load is not measured.
