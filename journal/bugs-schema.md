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

## The reference server

The first reference was MySQL 9.6.0. It rounds a quotient before using it (`1 / 3 * 3` is 0.9999), and has another error code
for an invalid `DOUBLE`. Quorate announces 8.4 and follows 8.4.2.

CI nevertheless runs 9.6, the version that the benchmarks use, and the tests accept either. `Mysql9Changes` holds the
differences between the two: the quotient and the error code above, `LOCATE` and `RPAD` results, and `DISTINCT` or
`GROUP BY` of a nullable `TIME`, for which 9.6.0 returned several NULL groups.

Both versions fail an InnoDB assertion in a few generated `ALTER`s. Such a seed ends
there and is counted as incomplete.

The test avoids these cases, in which MySQL's answer depends on its plan or on leftover bytes:

- `IN` with a `TIME` literal or parameter in the list.
- A negative parameter for an unsigned column under `INSERT IGNORE`, which became the maximum.
- `IS NULL` of a `NOT NULL` column, which is folded to a constant before result types are derived.
- An index range over a PAD SPACE column with a bound below the space character. The range optimizer is off.
- Hash grouping under `utf8mb4_unicode_ci` with ignorable characters. The query asks for a sort.
- The affected rows of `ON DUPLICATE KEY UPDATE` from NULL to NULL.
- `CONCAT` of a temporal constant cast to `BINARY`, which returned overwritten bytes.

## Remaining differences

The generator has since gained prepared statements, 24 functions, `BIT`, `YEAR` and more kinds of index. Seeds 1,001 to
1,300 against 9.6.0 compared 124,781 statements, with 2,471 more refused, and found 17 differences. Seeds 2,001 to
2,300 against 8.4.2 found 10 in 128,225. With those of earlier runs, these kinds are open:

- MySQL stores a negative parameter in a `BIGINT UNSIGNED`, and stores or cuts a binary parameter that is not valid text.
- `IN` with signed and unsigned 64-bit operands, where MySQL compares only the bits.
- `NULLIF` of a constant and a column, where MySQL converts the constant to the column's type or collation.
- `DAYNAME` as a number; `HEX` of a `DECIMAL` above 2^63; the digits of a `DOUBLE` that passes through `IF` or `CASE`.
- A `DATE` constant compared with a `TIME` column; `CASE` of a date with an invalid string; `CAST` to an integer of a
  `DATETIME` that rounds past the year 9999; an unconvertible constant that `ELT` does not select.
- `COUNT(DISTINCT)` of a `BIT(64)`, for which MySQL counts fewer values than for the same column plus 0.
- `CONVERT_TZ` of a date string as a number; an invalid date `IN` a list of columns; the error code of a binary parameter
  for a `JSON` column; and, not yet analyzed, one `BIGINT` product that overflows only in MySQL (seed 2,178).
- `MODIFY` to `TEXT` or `BLOB` together with `CONVERT TO CHARACTER SET`, where MySQL sizes the column by its old type.
- Not a difference, but reported as one: the order of two rows that are equal in the columns of a prefix primary key.
