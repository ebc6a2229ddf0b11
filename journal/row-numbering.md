# Numbering the rows for a new AUTO_INCREMENT column

## Problem

Operators replace a natural primary key with `ADD id BIGINT AUTO_INCREMENT PRIMARY KEY`. Each node converts its rows
independently, in any order and at different log positions, so the conversion must be a function of the row alone. The
statement was error 1235. The documented recipe (add a nullable column, fill it, `MODIFY`) cannot finish under live inserts,
because each new row has a NULL.

## Options

| Option | Outcome |
|---|---|
| A row's rank in the table at the start of the migration | Not built. It needs one snapshot for the whole copy, which a node that installs a newer snapshot does not have, and a lookup in every captured write. |
| A hash of the primary key | Not built. The values collide and exhaust the counter. |
| A replicated map from primary keys to numbers | Not built. Apply, snapshots, backfill and verification would each need to know it. |
| A hidden column that the primary fills through the log | Chosen. The build converts it like any other column, so capture, recovery and verification are unchanged. |

## Design

1. A `Prepare` entry adds `RowNumberColumn` while writes are held. The migration stays queued.
2. From then on, `TableWrites` gives each written row a number from the table's counter, unless it has one.
3. `RowNumbering` rewrites the other rows in transactions of up to 500 rows. It skips locked rows and returns to them, so it
   is in no deadlock. It waits as long as each batch took, which slows it when commits do.
4. `Start` follows. If a row lacked a number, the build would report it as a conflict.

Every 16 batches, the primary logs the key below which all rows have numbers, and a new primary resumes there. Release 0.1.0
read past all numbered rows again, 2 MiB at a time with a 10 ms delay: by calculation at least 50 minutes for 600 GB. A
binary search for the position needs no log entry but is wrong, because live writes number rows ahead of the scan. A locked row
holds the checkpoint back until its further pass.

A rollback leaves the hidden
column until the table's next cut-over, because removing it would need a hold of the writes in every path to a rollback.

The numbers are distinct, so the build needs no check for duplicates in the new key.

## Check

`RowNumberingIT` covers the order, failovers during and after the numbering, a locked row, cancellation and revert. The `orm`
script of the differential test compares the numbers with MySQL's.

One run with five nodes on one 8-core VM (AMD EPYC), 1,048,576 rows of about 170 bytes and six writers through the router:

| Phase | Time, s | Writes/s | Write p99, ms |
|---|---|---|---|
| Before | | 1,038 | 7.6 |
| Numbering | 26.7 | 966 | 10.6 |
| Rewrite | 7.3 | 716 | 17.8 |

No write failed, all 46,223 were in the table, and the numbers had no gap. Numbering is the slow part, because every row
passes through the log.

## Rules and constants at commit 76fbdddb

- Numbers follow the old primary key, as in MySQL. A row that is written or locked meanwhile gets its number out of order.
- `pause`, the rate limit and `cancel` apply. A new primary, or a retry, keeps the numbers that were given. The rows therefore keep
  their hidden numbers after a rollback, until the table's next cut-over. Another statement numbers the rows anew.
- The start of the numbering holds writes as briefly as a cut-over does. If locks block it for 30 s, it aborts the table's open write
  transactions with error 1213 as a cut-over does, and closes a connection whose statement then runs for another 5 s.
- A row that its number takes over a size limit rolls the migration back with error 1118 or 1197. A number never takes a client's row over the row size limit.
- The numbering takes [several times as long](row-numbering.md#check) as the rewrite, and is in no estimate.
- If the table has rows and another `AUTO_INCREMENT` column, the statement gets error 1235. Remove that attribute first.
- Numbers are consecutive, so a session whose `auto_increment_increment` is not 1 gets error 1235.
- In an existing column that gains `AUTO_INCREMENT`, a 0 or NULL is a row that does not fit.
