# Reverts, notes, KILL and repeated ALTER TABLE statements

A review of 0.1.0 on running groups found five wrong outcomes of migrations. `AlterStatementIT` has the inputs. No option below was
timed; they were compared by what they get wrong.

## A revert rounded later writes

After widening `DECIMAL(10,2)` to `(14,4)`, a revert turned an acknowledged `0.0049` into `0.00`.

A rule for each pair of types would miss pairs: text also loses leading zeros, trailing spaces, letter case and JSON formatting.
The converter instead converts the result back and compares it with the value. The field-to-field fast paths are exact by
construction, once the integer parser declines leading zeros, so common values pay nothing. The same test counts changed values in
a dry run. The rule is part of the logged plan, and a revert that 0.1.0 planned without it is rolled back.

## Rounding gave no notes

MySQL 8.4 gives one note for each row, with its row number. Of 32 conversions tried on it, those to `DECIMAL`, `DATE`, `TIME` (from
a string or number with a date) and `VARCHAR` (excess spaces) gave notes; rounding to an integer, a `FLOAT` or fewer fractional
seconds gave none.

| Option | Problem |
|---|---|
| One note for each column whose type can round | Wrong when no value rounds |
| Count in the backfill | Ranges are converted in parallel and repeated after a restart, so row numbers need durable counts on every node |
| Scan before submitting | Delays the start by a table scan, during which a disconnection would lose the statement |
| Scan beside the build, on the primary, only for a waiting SQL statement | Chosen. It costs one more read of the table, only for changes that can give notes. |

## KILL, and a statement that a router repeats

Error 1317 means that nothing happened, so KILL commits a rollback and answers with whichever of that and the cut-over comes
first in the log. A disconnection is told apart from KILL and still leaves the migration running.

A statement that had attached to a migration left no trace, so its repetition after the end started a second one. Matching a
recently finished migration by its text was rejected: two deliberate `ADD INDEX (v)` statements must give two indexes. The attachment
is now a log entry.

## AUTO_INCREMENT=N

The new value depends on the largest id at the cut-over, which each node reads from its own index while applying that entry. The
batch is written before every migration entry, not in the middle of one: a submission that also cuts over would otherwise be half
durable, and its replay would skip the cut-over.

## Affected rows

`ALTER TABLE` reported 0 rows, where MySQL reports the table's rows if it uses `ALGORITHM=COPY`. The cut-over entry now carries the
number that the primary's build scanned, so a statement that a router repeats gets it too. `CopyAlgorithm` decides whether MySQL would
report it. A change that needs no build here, such as `INT` to `BIGINT`, still reports 0: counting would add a scan of the whole table to a
change that otherwise takes one log entry.

## Rules and constants at commit 76fbdddb

An `ALTER TABLE` from a SQL client returns when its migration ends. The migration continues if the
client disconnects, and an identical statement attaches to it while it is unfinished, unless a migration
queued behind it undoes the change; the statement is then queued too. If its time zone or default database could change the
result, it gets error 3572 instead. `KILL` of the statement that started it,
which the `mysql` client sends on Ctrl-C, cancels it with error 1317 unless the cut-over came first. A killed statement that had only
attached gets error 1180, and the migration continues.
If the primary steps down, a direct client gets error 1180 with the migration id; through a router
the statement keeps waiting. `SHOW MIGRATIONS` lists the migrations, with progress on the primary.

`ALTER TABLE` from a SQL client rounds, unless it attaches to a migration that does not. It gets MySQL's notes 1265 and 1292, from a scan that the primary makes beside the build; it can
miss rows that are written meanwhile. If a router moves the statement to a node that has already cut over, there is one note for each
column that may have been rounded.

`revert` is refused if the change dropped a column other than a generated one or may have changed values, or if the table has
changed since; revert the later migrations first. If `ID-revert` was reverted, revert `ID-revert-revert` instead of `ID`.

Without `--accept-data-loss`, a revert loses no later write: a row does not fit if a value would be rounded, or if an added column has another value
than the migration gave the existing rows. That check makes the revert of `ADD COLUMN` a rewrite. The numbers of an added `AUTO_INCREMENT` column always need the option.

A revert keeps the `AUTO_INCREMENT` counter, unless `AUTO_INCREMENT=N` or another column has taken it beyond the range of the restored column. It then
continues above that column's largest value and every id in its range that it has generated, and a later widening raises the counter above every generated id that the new type can store. If those reach the end of that type, the widening gets error 1467.
`AUTO_INCREMENT=N` permits the reuse of the ids from N on. If inserts
have taken the counter beyond the range, or it was set before group version 3, it stays, and an insert that needs an id gets error 1467 until `ALTER TABLE t AUTO_INCREMENT=N`.

Migrations of different tables run together. Those of one table run in submission order, and each
is checked against the table only when its turn comes, so it may use a column that an earlier one
adds. `DROP`, `TRUNCATE` and `RENAME TABLE` on a table with an unfinished migration get error 3572. A queued migration
rolls back with error 1146 if an earlier one renames its table.
