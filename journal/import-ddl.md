# DDL on the source during an import

**Problem.** Any statement that ran in the imported database, or had its name in a string, a comment or a longer identifier, stopped the import. The only remedy was a
complete new copy, also after `CREATE DATABASE shop-staging` or a new table.

## Which statements matter

Only `ALTER TABLE`, `DROP TABLE`, `RENAME TABLE`, `TRUNCATE`, the index statements and those on the database can change an existing table. `DdlTargets` parses
them as far as their names. Quorate's lexer was not usable: it skips versioned comments by its own version, and refuses syntax that the source accepts. Name matching
remains for an unknown statement, and for non-ASCII names from a session that does not use UTF-8.

## New tables

| Option | Result |
|---|---|
| Add a table when its `CREATE` arrives | The `CREATE INDEX` that usually follows would then stop the import, as would a scratch table of an unsupported type. |
| Copy a table again after any DDL on it | The complete answer. It needs the removal and replacement of tables in a running pass; not built. |
| Ignore a new table until a repeated `start` adds it; `complete` refuses until then | Chosen |

An added table is appended to the schema, so the copy's table index stays valid, and the import returns to `copying`. The table records the source's GTIDs at that time,
and its events up to there are skipped, because they can have an earlier definition. The verification then repeats for all tables. A new view or stored program takes
the same path, with `--tables-only`. An entry that extends the schema needs group version 4.

Tests: `BinlogDecoderTest`, whose decoder now has a table, because DDL on other tables passes; `BusySourceIT.addsNewTablesWithoutCopyingOthersAgain`.
