# Three combinations of changes got error 1235

**Found** by a model that listed the promises: the manual said that one statement can combine any changes, and also listed two refused pairs. The code had a third.

**Cause.** MySQL's results for them are surprising, and were not implemented. **Fix.** The planner now gives those results. No entry or conversion changed.

| Combination | MySQL 8.4's result |
|---|---|
| An indexed column is dropped and added with another type | The length of the old key part becomes a declared prefix length. `INT` to `VARCHAR(20)` indexes 4 characters, and `INT` to `BIGINT` is error 1089. |
| `CONVERT TO` with a change to `TEXT` or `BLOB` | The old type decides the size, unless the new one has a length or is the largest. `VARCHAR(100)` to `TEXT` gives `TINYTEXT`. |
| `CONVERT TO` with another collation for the table | The columns get the collation of the last conversion, and the table the last one of either kind. |

A MySQL 8.4.2 server that was started without character set options also widened `TEXT` in a conversion from `utf8mb4` to itself. After a restart with the tests' options it did not, and Quorate does not.

**Test.** The script `combinations.sql` of `StatementDifferentialIT.evolvesApplicationSchemaAsMysql` failed without the fix.
A single comparison of 2,031 statements on real servers had five differences:
the unsupported type `LONG` twice, and a `latin1` `ENUM` in place of a one-byte column three times, for which a rule was then added.
