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
