# A dump of an old table loaded with other values, or not at all (partly open)

A model that tested 622b91dc found this regression with `mysqldump` of tables of 6b45cd6. A loaded expression has [version 3](bug-year-is-signed.md), and `SHOW CREATE TABLE` preserved only the signedness of `YEAR()`.

| Old expression | Loaded | Fix in `PortableExpression` |
|---|---|---|
| `CHECK (d > '19700101\r')` | Error 1292 | A string that is compared with a temporal column or cast is printed without surrounding white space. |
| `ABS(0x20000000000001) + n` | A rounded `DOUBLE` | The literal is cast to `UNSIGNED`, also in a negation and in the rounding functions. |
| `CHECK (t < TIME'839:00:00')` | Error 1525 | A comparison of `TIME` columns, casts and literals with one out of range is printed as one of decimal numbers. |
| `DATE(v)` with `v = '20200102\r'` | NULL for 2020-01-02; `v` is intact | None |

**Open.** In the last row the difference is in the data: earlier releases skipped white space that MySQL rejects in a date, time or integer. The upgraded table keeps its values, but a reloaded one computes MySQL's.
A string constant or a `TIME` literal out of range is not rewritten outside a comparison either. No fix was implemented; three were considered:

- Printing `trim(v)` removes one string, not any mix of white space, and would change the definition of every old table that converts text.
- A comment with the version would be new syntax in those definitions, which MySQL ignores. This is the one fix that is left to try. The parser would pass the version to `ExpressionVersions`.
  It would not help a dump that an earlier release made, and equal tables of two groups would print differently, as for the common `n INT AS (doc->>'$.n')`.
- Undoing [MySQL's rules](bug-control-characters-in-values.md) would restore a worse bug: other values than MySQL's in every new or imported table and in every statement.

Remove the white space from the source column before the dump.

**Tests.** `StoredYearUpgradeTest.printsConstantsWithTheirOldMeaning`. `reloadsDateThatWasGeneratedFromTextWithWhiteSpace` is the expected failure.

**Later cases.** A model that tested [the fixes of literals](bug-literals-and-invalid-dates.md) found that an old `CHECK` with `d IN ('2020-02-30', ...)` got error 1292 on reload.
Such a date is now printed as the zero date, which matches no row; the old table gave error 1235 for a row that needed it (`reloadsListWithInvalidDates`).

These stay open, and need the version comment:

- Constants are rewritten only beside a column or cast, so `d + INTERVAL 0 DAY IN ('20200103\r', ...)` gets 1292, as does an invalid date in a dump that the earlier release made.
- `FIND_IN_SET(l, 'e')` of the `latin1` value 'é' changes from 0 to MySQL's 1 (`reloadsPositionThatWasGeneratedFromLatin1Text`).
- A `TIME` literal out of range gets 1525 unless it is compared with `TIME` operands alone (`reloadsTimeOutOfRangeOutsideComparison`).
