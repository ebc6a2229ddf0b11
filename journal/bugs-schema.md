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

## Convergence of the statement comparison

Each run followed the fixes for the one before.

| Seeds | Statements compared | Refused with 1235 | Differences |
|---|---|---|---|
| 1 to 50 | 19,175 | 95 | 46 |
| 1 to 70 | 29,164 | 165 | 13 |
| 71 to 200 | 55,750 | 316 | 27 |
| 201 to 400 | 88,151 | 601 | 25 |
| 401 to 600 | 88,655 | 545 | 10 |

Three of the last ten were then turned into error 1235. Five have equal values and another type, and in two MySQL's
index tells `-0e0` from `0e0`; docs/sql.md lists both kinds.

## The reference server

The first reference was MySQL 9.6.0. It rounds a quotient before using it (`1 / 3 * 3` is 0.9999), has another error code
for an invalid `DOUBLE`, and twice lost the connection in one generated `ADD UNIQUE`. Quorate announces 8.4, so 8.4.2
replaced it.

The test avoids these cases, in which MySQL's answer depends on its plan or on leftover bytes:

- `IN` with a `TIME` literal in the list.
- An index range over a PAD SPACE column with a bound below the space character. The range optimizer is off.
- Hash grouping under `utf8mb4_unicode_ci` with ignorable characters. The query asks for a sort.
- The affected rows of `ON DUPLICATE KEY UPDATE` from NULL to NULL.
- `CONCAT` of a temporal constant cast to `BINARY`, which returned overwritten bytes.
