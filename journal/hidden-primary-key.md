# Tables without a primary key

## Problem

Rails' join tables, TPC-C's `history` and Liquibase's `DATABASECHANGELOG` have no primary key, and got error 1235. Locks, log
entries, capture, checks and backups all identify a row by its key, so every table must still have one.

## Options

| Question | Option | Outcome |
|---|---|---|
| A unique key on `NOT NULL` columns | Use a hidden key anyway | Not built. Scan order, `LIMIT` without `ORDER BY` and the numbers of a later `AUTO_INCREMENT` column would differ from InnoDB's. |
| | Store the rows under that key | Chosen. `IndexDefinition.isPrimary` no longer follows from the name. |
| Ids of existing rows when a key is dropped | Number them through the log, as in [row-numbering.md](row-numbering.md) | Only if [a key column is dropped](bugs/bug-dropped-key-values-stay-on-disk.md). There it took 3.7 times as long as the rewrite. |
| | The bytes of the former key | Chosen. Conversion stays a function of the row, keeps the order, and needs no sort or duplicate check. A long former key stays long. |
| Ids of inserted rows | The table's replicated counter | Not built. Such a table can also have an `AUTO_INCREMENT` column. |
| | The epoch and a sequence | Not built. It is correct only if no restore or recovery ever lowers the epoch. |
| | One above the last stored row, read once in each epoch | Chosen. It needs no durable state. The id of a deleted last row can return, which no client can see. |

The id is an ordinary column for the store and for migrations. Only name resolution, `INSERT` and metadata hide it.

## Check

The script `keyless.sql` compares order, metadata and errors with MySQL, and a quarter of the differential test's random tables have
no declared key. They found three faults: `sql_safe_updates` refused a false predicate on a table without indexes, MySQL refuses even
`ALTER INDEX ... VISIBLE` on the key that holds the rows, and `VALUES(c)` was ambiguous beside a row alias. `HiddenKeyIT` covers
failovers, adding and dropping keys under writes, reverts, `group check` and backups.

## Rules and constants at commit 76fbdddb

If a change leaves a table with a hidden key, its existing rows keep their former key in that, on disk, until the table gets another key.
A statement that also drops a column of the former key numbers the rows instead, which removes those values. If the column is dropped later,
the table's next rewrite (`FORCE`) does so. Both need group version 3. If the table lost its key before that version or was imported without one, the first rewrite after any dropped column numbers the rows.
