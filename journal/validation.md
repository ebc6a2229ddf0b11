# Validating rows in place of a copy

**Problem.** Forbidding NULL, adding a `CHECK` and narrowing a type rewrote the table, although a row that fits keeps its bytes. The copy only served to find the rows that do not.
Unless a figure is given, the options were compared by analysis.

## Who scans

| Option | Result |
|---|---|
| The primary scans and follows the log, as for [a foreign key](foreign-keys.md#adding-a-key) | A third way to find unfit rows, on the busiest node and outside the worker process. It could not share its scan with an index build. |
| Enforce the new rule at once, then scan | Writes would fail under a postponed cut-over, and a rollback would not undo that. |
| **A build with no part for the rows** | Chosen. The scan, the capture, the conflict set, pacing, resumption and snapshots are those of a rewrite. New indexes are its only parts. |

A foreign key keeps its own scan, because it reads a second table and so needs one view of both. One statement can have both checks, and a dry run names either `validate`.

The plan has the rule `VALIDATE_ROWS`, which the planner adds from group version 4 on. The definitions alone would not do: a plan of an earlier release can keep rows that today's classification would check.

## What the copy had provided

| A rewrite | A validation |
|---|---|
| A node that is not ready cannot serve the cut-over. | Without a new index it passes at once, because the primary has checked the same rows under the hold. No node stages writes. |
| The digests show a defect of the direct reads, because a sample reads through RocksDB. | There are no digests, so a sample compares its two reads. |
| A new keyspace keeps an old snapshot from the new layout. | `ReadView.hasValidRows` compares the definitions, and accepts a narrower one only from a view in which the build was ready. |
| Every row gets all its fields. | A row that ends early still needs its column's initial value, so the target keeps that even if it does not fit. Such a row is a conflict. |

The same check makes the revert of `ADD COLUMN`, which must find later values in the column, a validation.

## Speed

`bench changes --shape extended` with 3 million rows at peak load, 771dffe8 against 99cdb990. There is one run of each, and the host withheld 155 s of processor time from the first and 10 s from the second.

| Change | Rewrite, rows/s | Validation, rows/s | Write p99 before and during: rewrite; validation | Estimated space: rewrite; validation |
|---|---|---|---|---|
| Forbid NULL | 118,000 | 549,000 | 7.2 and 44 ms; 23 and 113 ms | 1,278 MiB; 0 |
| Shorten a `VARCHAR` | 119,000 | 625,000 | 8.9 and 9.7 ms; 6.7 and 9.8 ms | 1,417 MiB; 0 |

That is about five times the rewrite's rate, and far below 2 million rows/s. The first validation missed the latency limits, as its rewrite did, and these runs cannot tell how much of that the host caused. The space in use is in [the check](checks/changes-without-a-copy.md#disk-space).

## Found on the way

The test of an old snapshot got an empty result in place of error 1213. The planner knows that `c IS NULL` is false for a `NOT NULL` column, and such a query opened no snapshot, so nothing checked the layout.
A rewrite had the same defect. `StatementAdmission` now checks a snapshot that is already open.

A snapshot from before `ADD COLUMN` has the initial value in every row, and read it even after a validation had narrowed the type to exclude it.
`RowValidation.isUnnecessary` now checks the initial values of the columns that the snapshot lacks.

## Queued statements

A queued statement is refused only if it is invalid for every subset of the earlier migrations, since each can roll back. A check against the last layout alone would refuse the corrected form of a statement that is about to fail.
Behind a queued revert, or above 256 layouts, it is queued unchecked.

## Tests

These changed with the behavior: `DataLossRulesTest` expects a validation for the revert of `ADD COLUMN`, one change of `bench faults` is now a validation, and the statement that `MigrationControlIT` lets fail in the queue is one that could have been valid.
