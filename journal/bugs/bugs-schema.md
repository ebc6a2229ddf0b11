# Bugs in types, keys, DDL and expressions

| Bug | Found by |
|---|---|
| A binary key that starts with 0xFF sorted above the end of a prefix range, so a scan would miss its row. | `KeyCodecTest` |
| Shortening `CHAR` with a change of collation removes trailing tabs, so keys can collide; it was classified as keeping key bytes. | `TableChangeTest` |
| Revert was allowed after changes that lose data: `ENUM` labels that are numbers, `JSON` to `BLOB`, `VARBINARY` to a shorter `VARCHAR`. | `TableChangeTest` |
| `-9999999999999999999` in `WHERE` gave error 1690. | `StatementDifferentialIT` |
| An `ENUM` in a numeric function, and negation of some constants, threw `ClassCastException`. | `StatementDifferentialIT` |
| `AVG` of a decimal could differ in its last digit; a time with a fraction became an integer with second 60. | `StatementDifferentialIT` |
| `REPLACE`, `LOCATE` and `IN` used the wrong collation; `TIME` was compared with a string as a time where MySQL compares strings. | `StatementDifferentialIT` |
| Error codes of `ALTER` on strings and decimals, numbers converted to `ENUM`, and the text of floating-point numbers in string columns. | `ValueDifferentialIT` |
| Connector/J got error 1210 if every parameter of a first execution was NULL, because it then sends no types. | Prepared statements in `StatementDifferentialIT` |
| A zero `TIME` had another length in a binary row; a temporal parameter kept its fraction in a string column; a `FLOAT` default kept its seventh digit through `ALTER`. | The same |
| `FIELD` used the merged collation, `FIND_IN_SET` ignored trailing spaces, and a number `IN` a list with a `TIME` column was read as a time. | `StatementDifferentialIT`, with 24 more functions |
| `WHERE json_column IS NULL` gave error 1235, which the differential test accepts. | Django |
| `DEFAULT (UUID())` was evaluated once for all rows of an `INSERT`. | The `orm` schema script |
| `- MOD(a, b)` was a syntax error; unique prefixes of a `CHAR` kept trailing spaces; `NULLIF` with a binary string returned text; a date compared with an invalid string column gave NULL. | Fresh seeds |
| Revert was allowed from a signed `DECIMAL` to `BIGINT UNSIGNED`, where large values do not convert back. | `TableChangeTest` |
| Wrong values: `HEX` of a large `DECIMAL`; `IF` or `CASE` over `DOUBLE` as a string or an integer; a `TIME` column compared with a date constant; a computed date compared with a number; `CAST(UNIX_TIMESTAMP(t) AS UNSIGNED)`; a product with over 31 fractional digits as a `DOUBLE`. | Fresh seeds, and variations of their statements |
| Wrong values that are now error 1235: `DAYNAME` as a number; `NULLIF` of a constant and a column of another type; signed and unsigned integers with equal bits in `IN`, `CASE` and `FIELD`; a `DATE` compared with a text column. | The same |
| A date string with an offset or a final `Z` was invalid; an invalid date in `IN` or `BETWEEN` gave error 1525, and a zero date under `=` did not. | The same |
| Shortening a `VARCHAR` to under 256 bytes gave error 1265 instead of 1406. | Application schemas |
| Dropped keyspaces were removed one entry at a time, at a cost that grows with their number. After 550 seeds the primary had 800 waiting, small migrations took 6 s, and it switched over. With all due drops together, 750 seeds ran at a steady rate. | A long `StatementDifferentialIT` |

## Convergence of the statement comparison

Each run followed the fixes for the one before.

| Seeds | Statements compared | Refused with 1235 | Differences |
|---|---|---|---|
| 1 to 50 | 19,175 | 95 | 46 |
| 1 to 70 | 29,164 | 165 | 13 |
| 71 to 200 | 55,750 | 316 | 27 |
| 201 to 400 | 88,151 | 601 | 25 |
| 401 to 600 | 88,655 | 545 | 10 |

Three of the last ten were then turned into error 1235. Five had equal values and another type. MySQL derives such
types from the digits of integer literals and results, so computed integers now carry their digits too. In two, MySQL's
index told `-0e0` from `0e0`, which its `=` does not. Its answer then depends on its plan, so the reference now runs
every statement with `NO_INDEX`, while Quorate still uses its indexes.

The generator then gained prepared statements, 24 functions, `BIT`, `YEAR` and more kinds of index. These runs used MySQL 9.6.0,
and again each followed the fixes for the one before. Those marked * had 300 queries in each round instead of 30.

| Seeds | Statements compared | Refused with 1235 | Changed in MySQL 9 | Differences |
|---|---|---|---|---|
| 10,000 to 11,199 | 506,552 | 11,365 | not run | 49 |
| 20,000 to 20,149 * | 377,591 | 10,711 | 669 | 9 |
| 21,000 to 21,249 * | 615,782 | 18,176 | 949 | 5 |
| 50,000 to 50,749 | 320,825 | 7,622 | 313 | 2 |
| 60,000 to 60,719 | 310,620 | 6,981 | 342 | 2 |

Each of these differences was fixed or became error 1235, except for the unchecked parameters below. No run was free of
them, so further seeds will probably find about one in 150,000 statements.
`ValueDifferentialIT` passed seeds 30,000 to 30,299.

## The reference server

The first reference was MySQL 9.6.0. It rounds a quotient before using it (`1 / 3 * 3` is 0.9999), and has another error code
for an invalid `DOUBLE`. Quorate announces 8.4 and follows 8.4.2.

CI nevertheless runs 9.6, the version that the benchmarks use, and the tests accept either. `Mysql9Changes` holds the
differences between the two: the quotient and the error code above, `LOCATE` and `RPAD` results, and `DISTINCT` or
`GROUP BY` of a nullable `TIME`, for which 9.6.0 returned several NULL groups. Such a query may differ in its rows only.
The test counts these cases without checking their cause, so `sql/conversions.sql` has fixed results from 8.4.2.

MySQL stores a negative parameter in a `BIGINT UNSIGNED`, and a binary parameter that is not valid text, although it rejects
the literals. Quorate must give MySQL's error for the literals. This happened in 11 of the 1,314,198 statements from seed
20,000 to 50,749.

Both versions fail an InnoDB assertion in a few generated `ALTER`s. Such a seed ends
there and is counted as incomplete.

The test avoids these cases, in which MySQL's answer depends on its plan or on leftover bytes:

- `IN` with a `TIME` literal or parameter in the list.
- A negative parameter for an unsigned column under `INSERT IGNORE`, which became the maximum.
- `IS NULL` of a `NOT NULL` column in a select list, which is folded to a constant before result types are derived.
- An index range over a PAD SPACE column with a bound below the space character. The range optimizer is off.
- Hash grouping under `utf8mb4_unicode_ci` with ignorable characters. The query asks for a sort.
- The affected rows of `ON DUPLICATE KEY UPDATE` from NULL to NULL.
- `CONCAT` of a temporal constant cast to `BINARY`, which returned overwritten bytes.

## Application schemas

`quorate schema check` read the 5,623 tables of the applications in `prisma/database-schema-examples`. The frequent refusals:

| Feature | Count | Decision |
|---|---|---|
| `ENGINE=MyISAM` or `MEMORY` | 1,194 | Substituted under the `sql_mode` of a dump, as by a MySQL server without that engine. |
| Foreign keys; no primary key | 1,073; 357 | Out of scope. |
| `latin1_german2_ci` | 250 | Still refused. |
| Invalid defaults, such as zero dates | 139 | Error 1235 instead of 1067 outside strict mode. |
| `FLOAT(M,D)`, `DOUBLE(M,D)` | 86 | Still refused: MySQL compares them with a tolerance and carries their scale through expressions. |
| `FULLTEXT`; `SET` | 33; 15 | Still refused. |

Up to five tables of each application were then loaded into both servers, with their sample rows, without foreign keys and
with zero dates replaced, and changed in several ways. With the migrations of Icinga Director and the schema of
`tpcc-mysql`, that made 2,060 `ALTER`s. Definitions and rows were equal afterwards, but for one stored `NOW()`. Two error
codes differed and were fixed: the shortened `VARCHAR` above, and 1064 for `DELETE t.* FROM`.

Of 34 migration operations of Django 5.2, one failed on a hexadecimal default, which is now accepted, and one on dropping a
primary key by itself. Of 17 steps with Active Record 6.1, only `create_join_table` failed, for the lack of a primary key.
