# Leads about SQL and imports

Models that tested the SQL engine and the importer left these suspicions without a script. Another model checked each, against MySQL 8.4 where that applies.

## SQL

| Lead | Result |
|---|---|
| A false 1062 under `auto_increment_increment` | [Fixed](../bugs/bug-replace-deletes-row-at-auto-increment-maximum.md) earlier |
| 1213 for a table newer than the snapshot; a name of both source and target in an upsert; the collation of a user variable | [Fixed](../bugs/bug-small-differences.md) earlier |
| `GROUP BY` an alias of `FLOOR(RAND() * 3)` gives two groups with one key | The select list was fixed earlier. `HAVING` had the same fault: [fixed](../bugs/bug-having-evaluates-group-key-again.md). |
| A read between its lock check and its snapshot sees a `WRITE` holder's intermediate state | Reproduced with a hook, and [fixed](../bugs/bug-read-overtaken-by-write-lock.md) |
| `dt = '...00.6'` finds the rounded row in MySQL only | Reproduced. MySQL finds it through an index and not with `IGNORE INDEX`. No change. |
| Connector/J's server-side `setObject(BigInteger)` of 2^64 - 1 gets 1264 | The driver sends the same parameter as for the `long` -1: `SELECT CONCAT(?)` on MySQL returns -1 for both. MySQL accepts it only because it also stores a true -1 as 2^64 - 1. Copying that would store wrong values silently, so no change; a `BigDecimal` or string parameter is exact. |
| `LOCK TABLES ... WRITE` does not wait for a transaction that has only read the table | Not run. That reader keeps its snapshot, so it sees none of the holder's writes, and its next statement on the table waits. Only the timing differs. |
| `LIMIT 2, 1 FOR UPDATE` locks one more row at `READ COMMITTED` | Not run. An additional lock cannot lose a write or change a result. |
| `LockingRead.lockRows` has no bound while a sorted row changes | From the code: each repetition needs another session's commit to a selected row, which then stays locked. It returns no wrong row. Not run. |
| Errors 1197 and 1041 inside a statement; `UniqueKeyFilter` under memory pressure | Not checked |

## Imports

| Lead | Result |
|---|---|
| A revert or retry with an `import:` id skips the 1044 guard | `MigrationEndpoints.checkId` refuses such an id for a start and a revert, which a tester confirmed. From the code, a retry adds only the indexes that the import itself needs. |
| `verify` may clear a duplicate key failure; a `TRUNCATE` from a latin1 session | [Both](../bugs/bug-ops-import-keeps-duplicate-unique-keys.md) [fixed](../bugs/bug-ops-import-misses-latin1-truncate.md) earlier |
| A resumed scan makes a chunk whose start exceeds its end | It can. A cursor with such bounds returned no row, and the chunk above the last key covers the range. A tester's resumed import was correct. |
| A hidden generated primary key passes `start` | Reproduced. The import's sessions now set `show_gipk_in_create_table_and_information_schema`, so `start` lists the invisible column instead of stopping at the table's first change. `ImportFailureIT.refusesGeneratedPrimaryKeyThatSourceHides` failed without that. |
| Counters above 2^63 | Correct: `ImportFailureIT.takesOverCounterAboveSignedRange` |
| A virtual column that depends on the time zone | Such a definition is error 1235, so `start` lists it |
| Source keys `-0e0` and `0e0` overwrite each other | InnoDB refuses the second as a duplicate, also in a composite key |
| A JSON double is refused because it does not round-trip | Not reproduced in an import. The imprecise parser is MySQL's: it changed the last digit of 344 of 2,000 random doubles, and Quorate keeps them. An import reads the shortest text of the stored double. |
| A paused primary holds the source's writes for 5 s | True by `SourceConnection.lockTable`, and now documented. No data is affected. |

## Leads from the tests of 68b6752 to 46ebdaf

| Lead | Result |
|---|---|
| `SELECT ... WHERE 1 = 0` takes the transaction's snapshot | [Fixed](../bugs/bug-impossible-where-takes-snapshot-and-locks.md) |
| An upsert of an existing row in a table that is newer than the snapshot succeeds | [Fixed](../bugs/bug-small-differences.md) |
| Locking reads under a `READ` lock that is held across `import complete` see newer rows | [Fixed](../bugs/bug-import-ignores-read-locks.md) |
| A session with `time_zone = 'EST'` gets 1298 on an earlier release | [Fixed](../bugs/bug-time-zone-link-fails-on-earlier-release.md) |
| A routed session that lost its table locks is told that it was killed | The message now names that cause too |
| `cancelReservation` lowers the counter below an explicit id | [Fixed](../bugs/bug-cancelled-reservation-passes-explicit-id.md) earlier |
| Beside concurrent explicit ids, statements with generated ids get 1062 | No bug: an explicit id can take a value that another statement has reserved. In 8 s of nine sessions, MySQL refused 549 of 18,230 replacements and its upserts updated 899 such rows; Quorate refused 2 of 3,034 and updated 5. |
| With server-side statements, Connector/J reports a query timeout as error 1317 | No bug. The driver checks its timer only if the first packet is no error, so an `UPDATE` gives 1317 on MySQL too. For a query, MySQL sends the columns first, and the driver throws without reading them. With 251 columns that broke the connection to MySQL, while Quorate's stayed usable, so the order is not copied. |

## Leads from the client tests of 445575f

| Lead | Result |
|---|---|
| Django reports false violations of a conditional `UniqueConstraint` | No wrong answer. Reproduced with Django 6.0: its validation uses an `EXISTS` subquery on the table, which gets error 1235. `Q.check()` logs the error and returns true. Now documented. |
| `ROW_COUNT()` after `COM_PING` and `COM_INIT_DB`; `LIMIT ?` with NULL; an empty preparation; `SHOW ERRORS` after a failed one | [Fixed](../bugs/bug-protocol-command-results.md) |
| `RELEASE_LOCK` gets error 1041 | [Fixed](../bugs/bug-overload-refuses-lock-release.md) |
| `SELECT 1;;SELECT 2` runs both statements | Reproduced; MySQL runs the first and gives 1064. No change: each statement runs once and in order, and scripts that work would fail. |
| A query that ends in a NUL byte gets 1064 | Reproduced; MySQL ignores the byte. [Fixed](../bugs/bug-rare-statement-differences.md). |
| A failover of an import's source behind one address starts no new verification | [Fixed](../bugs/bug-import-skips-verification-after-source-failover.md) |
| mysql-connector-python returns prepared table names as bytes | [Fixed](../bugs/bug-prepared-table-names-are-bytes.md) |
| The C extension of its version 9.6 gets error 2061 without TLS | That of 26.7 logs in with its default options. MySQL gives it the same error until the account is in its cache. No change. |
| A write succeeds after `SET autocommit = 1` has ended a read-only transaction | Reproduced. MySQL keeps the ended transaction's access mode until another one ends, and so also lets one write pass in a read-only session. Not copied; documented. |
| An upsert under `auto_increment_increment` leaves another next id | In 0 of 125 random sequences with one increment, and in 12 of 125 that then set it to 1. After an explicit id, MySQL rounds the counter up to the writer's sequence. Only the gap differs; documented. |
| After `SET NAMES`, a prepared `SET @v = ?` or `CONCAT(?, 'é')` uses the new character set | Reproduced between latin1 and utf8mb4. The characters are equal, and `HEX` and `LENGTH` differ. It is the documented difference that a parameter acts as a literal. No change. |

Not followed; each was seen once or only read:

- Other errors than MySQL's: 1213 for a `REPLACE` under a snapshot that is older than a new index, and 1099 for a write under a `READ` lock in a read-only session.
- 2,500 transactions on one row took 23 s. With 512 long statements waiting, `SHOW VARIABLES` gets 1041. SQLAlchemy's JSON accessors get 1235.

## Leads from the tests of 622b91dc

| Lead | Result |
|---|---|
| A case-only `RENAME COLUMN` fails on an old table | [Fixed](../bugs/bug-case-only-rename-changes-expression-version.md) |
| `UNIX_TIMESTAMP('01.02.2020')` has scale 4; `TIME '20200102 030405'` gets error 1815 | [Fixed](../bugs/bug-scanner-breaks-temporal-literals.md) |
| The differential test accepts `column + 0` as equivalent for every type | [Restricted](differential-tolerances.md) |
| `KEY (c)` after `DROP c, ADD c`; `UNIX_TIMESTAMP('abc')`; invalid dates in lists and in `INSERT ... SELECT`; `(SELECT 0x41) * 3`; seven fractional digits; `DEFAULT(c)` | [Fixed](../bugs/bug-literals-and-invalid-dates.md) |
| `time_column = '1 3'`; a zero date in a `CHECK`; `FIND_IN_SET(@v, latin1_column)` | [Reproduced, and unchanged](../bugs/bug-literals-and-invalid-dates.md#unchanged) |
| An invalid date literal in `BETWEEN` or `<=>` can pass if no row is compared | No bug: `BETWEEN` passes on MySQL too, and `<=>` fails on both |
| The dump of an old table with `TIME'839:00:00'` gets 1525 | [Fixed in comparisons](../bugs/bug-old-table-dump-changes-values.md) |
| The two exemptions for error 1235 sum to 5.3% | Their sum is bounded at 5% |

Not followed; the tester saw or read these, and wrote no script for them:

- `'converting` and `NULLIF of` are broad entries of the list of refusals.

## Leads from the tests of 8674d64

Not followed:

- The differential test's tolerance of exponents holds for `DECIMAL`, but not for `BIGINT`, which MySQL compares exactly.
- For equal dates, `m = D` and `m >= D AND m <= D` can be true while `BETWEEN` is false.
- (Since fixed) `DEFAULT(c)` of `NOT NULL DEFAULT CURRENT_TIMESTAMP` got 1235 even if no row evaluated it.
- `DELETE ... WHERE RELEASE_LOCK('h')` with the lock held deletes all 4 rows; it deleted one before, and MySQL none.
- Preparing `SELECT FOUND_ROWS()` clears the warnings; MySQL has one afterwards, possibly its own.
- `id IS NULL AND (@v := 5)`, `id IS NOT NULL OR (@v := 5)`, `LIMIT 0` and `EXPLAIN` assign nothing; MySQL assigns.
- `UPDATE ... SET n = UNIX_TIMESTAMP(0)` gets 1292; MySQL stores 0. `(SELECT IF(1, 0x31, 0x32)) + 0` is 1; MySQL gives 49.
- `SELECT id, n id ... GROUP BY id` succeeds; MySQL gives 1052. With only `STRICT_TRANS_TABLES`, so does `DELETE ... WHERE 1 OR d IN ('', ...)`; MySQL gives 1292.
- An old `t BETWEEN '00:00:00' AND TIME'839:00:00'` [gets 1525 on reload](../bugs/bug-old-table-dump-changes-values.md).
