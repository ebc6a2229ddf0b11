# A dump of an old table loaded with other values, or not at all

A model that tested 622b91dc found this regression with `mysqldump` of tables of 6b45cd6, and one that tested [the fixes of literals](bug-literals-and-invalid-dates.md) found more cases.

| Old expression | Loaded |
|---|---|
| `DATE(v)` with `v = '20200102\r'` | NULL for 2020-01-02; `v` is intact |
| `FIND_IN_SET(l, 'e')` of the `latin1` value 'é' | 1 for 0 |
| `ABS(0x20000000000001) + n` | A rounded `DOUBLE` |
| `d > '19700101\r'`, `d IN ('2020-02-30', ...)` | Error 1292 |
| `TIME'839:00:00'` | Error 1525 |

**Cause.** A loaded expression had [version 3](bug-year-is-signed.md), because `SHOW CREATE TABLE` did not print the version.

**First attempt.** `PortableExpression` rewrites constants. That cannot help where the difference is in the data, and misses constants beside computed operands. It remains for loading into MySQL.

**Fix.** `SHOW CREATE TABLE` ends each old expression with `/*!999999 QUORATE_EXPRESSION_V2 */`, and `CREATE TABLE` then parses and stores it with version 2.
The comment is versioned because clients can strip ordinary ones. `ALTER TABLE` ignores it, because a node of an earlier release may parse that statement from the log. No format changes.

**Cost.** An old table and an equal new one print differently.

**Check.** A second model made 24 tables with 6b45cd6 and reloaded their dump during and after a rolling upgrade; every value matched. MySQL 8.4 loaded the dump as it does without the comments:
with its own values for `DATE(v)` and `FIND_IN_SET`, and with errors for `HOUR(TIME'839:00:00')` and a date with white space beside a computed operand.

**A dump that 6b45cd6 itself made** has no comment, so every case above remained for it, and a negative `YEAR(d) - 2000` got 1690. `SET quorate_expression_v2 = ON` now makes each `CREATE TABLE`
of a session select version 2 for all of its expressions. The table stores that version, and its next dump has the comments.

**Why the server cannot choose by itself.** The choice needs a sign of the dump's origin, and none reaches it:

- The statements are the same. `CREATE TABLE u (s DATE, g INT AS (year(s) - 2000))` must store -30 for 1970 if it came from 6b45cd6, and give 1690 if it came from MySQL, which needs [MySQL's rules](bug-control-characters-in-values.md).
  Spacing or case that hints at the printer would make the meaning of a typed statement depend on its spelling.
- The header that names the source's version is an ordinary comment, which clients may strip and a partial dump lacks.
- The rows cannot decide, because `mysqldump` omits the values of generated columns. There is nothing to compare.
- Evaluating both versions and refusing a difference would refuse valid rows of MySQL's dumps.

A node of 0.2.0 does not know the variable, so load such a dump after every node is upgraded.

**Tests.** The `reloads` tests of `StoredYearUpgradeTest`. `reloadsDumpOfEarlierRelease` expected a failure for each case without the comment; it now loads each with the variable, and again with the comment.
