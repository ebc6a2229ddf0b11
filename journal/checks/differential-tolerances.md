# What the differential tests tolerate

A model listed what the differential tests avoid or accept. Another removed tolerances, ran the result against MySQL 8.4, and classified each difference.
The changed test classes are `DataStatementGenerator`, `ExpressionGenerator`, `DifferentialRun`, `ServerPair`, `Exemption` and `SafeUpdatesRun`.

## Removed

| Tolerance | Now | What showed |
|---|---|---|
| Filters compared a column only with its own type | After every fourth query, another compares a column with values of any type, often through an index | Only MySQL's contradictions below |
| No `MIN` or `MAX` of text, `ENUM`, `SET` or floats; no `DISTINCT` of `ENUM` or `SET` | All are generated. Text is compared through `STRCMP`, and floats after `+ 0`. | Compared directly, the servers return different ones of equal values, such as 'a' and 'A' or 0 and -0 |
| No prepared `INSERT IGNORE` on a table with an unsigned column | Both get the parameters, except that MySQL gets a negative integer as a literal | Nothing |
| No upsert of a nullable column | Generated, and the table is compared afterwards | MySQL counts a few unchanged rows with a NULL as changed. `UNCHANGED_ROW_COUNTED` bounds that at 0.1%. |
| `sql_safe_updates`: no fractional upper bound in `BETWEEN` | Generated, as is `LAST_INSERT_ID(2)` | [Fixed refusals](../bugs/bug-safe-updates-refuses-more.md), and those below |
| No parameters in select lists | Quorate gets integers as parameters and MySQL their literals, or [both get plain strings as parameters](../bugs/bug-string-parameter-changes-stored-number.md) | [A negative value for an unsigned result](../bugs/bug-prepared-result-has-wrong-signedness.md), now fixed. Other literals stay, because their text decides a type, as in `TIME('12:00:00.5')` and `ROUND(x, 2)`. |
| Insert ids, and the signedness and scale of computed columns, were not compared | Compared | Nothing |
| Any error 1235 passed, up to 5% | Only the features in `unsupported.txt` do; all others together may reach 0.3%, and both kinds 5% | No unexpected refusal |
| Nine errors of `ALTER TABLE` were interchangeable, up to 0.2% | 0.1% each for MySQL's 1265 in place of 1138, and for the rest | In about 80 seeds, ten of the first kind, and seven in which the servers reported different faults of the table |

Temporary scripts covered three more:

| Tolerance | Run | Result |
|---|---|---|
| Explicit and generated ids are not mixed | 5,300 statements near a column's maximum | [A lost row](../bugs/bug-upsert-with-mixed-ids-differs.md), now fixed |
| No `IGNORE` under generated columns or checks | 3,600 statements | No difference |
| Warnings are not compared | `@@warning_count` after 600 statements | [A missing warning](../bugs/bug-cast-of-blank-string-stores-zero.md), now fixed. Otherwise a value with two faults has one warning more or less. |

## Kept, because MySQL contradicts itself

[An earlier table](../bugs/bug-mysql-answer-depends-on-plan.md) has more. Quorate gives the answer of the last column.

| Statement | MySQL | MySQL, equivalent statement |
|---|---|---|
| `WHERE d > -0.4` or `-0.4e0`, for a `DECIMAL(10,0)` of 0 | No row | True in a select list, and with `d + 0` |
| `u IN (0, '18446744073709551616')`, for a `BIGINT UNSIGNED` of 2^64 - 1 | Finds it, by comparing doubles | No row with `=` |
| `t IN ('00:00:00', DATE '9998-12-31')`, for a `TIME` of 0 | No row | Finds it with `=` |
| `GROUP BY` or `DISTINCT` of '' and '\0 \0' under `utf8mb4_unicode_ci` | Two groups | One with `SQL_BIG_RESULT`, and `=` finds them equal |
| `t BETWEEN DATE '1970-01-01' AND DATE '1970-01-01'`, for a `TIME` of 0 | True | `NOT BETWEEN` is true too, and a wider range false |
| A negative parameter compared with a `BIT(64)` or `YEAR` | Reads it as unsigned | Not for the literal, so the filters with other types are sent as text |

After a difference in one of the first five forms, the test sends MySQL the equivalent statement (`EquivalentStatements`), and passes only if that gives Quorate's answer.
It adds 0 only to an integer or `DECIMAL` column, and expands only a list for a `BIGINT UNSIGNED` or `TIME`: a reviewer showed that `+ 0` changes the answer for `DATETIME`, `YEAR` and `JSON`.
Generated `GROUP BY` queries always have `SQL_BIG_RESULT`; `COUNT(DISTINCT)` of a `TEXT` column is replaced by a count of such groups.
`REFERENCE_CONTRADICTION` bounds this at 0.2%.

For the same reason MySQL runs without index ranges. Its indexes and its `=` disagree, and Quorate's must agree.

An `INSERT` that omits a required column fails on both servers. MySQL first computes generated columns from that column's zero value, and can report their error,
such as a division by zero or a zero date. Quorate reports the cause, 1364. The test requires that of MySQL once the column is written as `DEFAULT`.

## `sql_safe_updates`

MySQL's verdict follows its optimizer and not the predicate's meaning: it refuses `id < 1.5 OR id >= 2` and accepts `id <= 1 OR id >= 2`. Quorate accepts both. It also accepts
`a BETWEEN 1.5 AND 1.5` for an `INT`, which no row matches; the test tolerates only that range, and a predicate that MySQL accepts with integer bounds, in 0.2% of statements. It refused 3.7% of 10,000 random predicates that MySQL accepts. Most of those can match
no row, such as `a < a` and `b > 99999999999`. A refusal changes nothing.

## Other tolerances

| Tolerance | Reason |
|---|---|
| Quorate need not wait where MySQL does | InnoDB also locks the gaps beyond a range. The outcome must still be MySQL's, and a second test replays the transactions in commit order. |
| A seed ends when MySQL crashes; an unreadable `ENUM` result is compared as text | MySQL gives no answer to compare. Both are counted and bounded. |
| `IF`, `CASE` and user variables may show a smaller scale than their type | So do MySQL's, and the digits are compared. |
| The width and nullability of computed columns | Not compared; the width is a documented difference. |
| The locking tests sort no `IN` list of a non-unique key in descending order | MySQL ignores part of that `ORDER BY`. Of 2,000 random queries, plain and locking, it answered 362 in another order than a sort of the rows, and Quorate none. Both updated the right rows. |
| U+0360 to U+036F in regular expressions | [Their classes changed](../regular-expressions.md) in Unicode 16, which the manual names. The reference server has 15.1. |

An earlier run showed that MySQL refuses to make the first unique `NOT NULL` key invisible even if it has a prefix. Quorate now does too, except in a table that already has such a key.

## Fresh seeds

The runs below 1,100,000 preceded `REFERENCE_CONTRADICTION`.

| Test | Seeds | Statements | Differences |
|---|---|---|---|
| Statements, with text and floats compared directly and other types also as parameters | 910,000 to 910,149 | 63,694 | 138, which led to the tables above |
| Statements, 100 queries a round | 920,000 to 920,199 | 235,200 | 5, all in the second table |
| Stored expressions | 2,000 to 2,219 | 18,991 | 4, all error 1364 as above |
| Statements | 930,000 to 930,099 | 49,992 | 1, the `TIME` list of the second table |
| Stored expressions | The same | 8,536 | 1, error 1364 |
| JSON; values and conversions; generated ids; `sql_safe_updates` | The same | 10,504; 107,000; 2,712; 5,000 | None beyond the bounded exemptions |
| Grammar; regular expressions | 930,000 to 930,039 | 30,003; 4,697 | None |
| `sql_safe_updates` | 1 to 200 | 10,000 | 1, of the form `id < 1.5 OR id >= 2` |
| Statements | 1,100,000 to 1,100,099 | 100 seeds | 3: a `TIME` list, [an invalid date](../bugs/bug-control-characters-in-values.md), and a `TIMESTAMP` that the test sent to only one server as a parameter |
| Stored expressions | The same | 100 seeds | 3: two errors 1364, and [a list of invalid numbers](../bugs/bug-control-characters-in-values.md) |
| Transactions | The same | 100 seeds | 1, caused by the test: it had not committed its initial rows, and a deadlock rolled them back |
| All others | The same | 100 seeds | None |

Seeds 1,200,000 to 1,200,039 did not pass on about b226c6c. They showed [one bug](../bugs/bug-ignore-accepts-missing-default.md), 0.14% of `OTHER_ROW_ERROR` among stored expressions against a bound of 0.1%, and two differences
of queries. Both are in the second table: `c < -0.27e0` for a `DECIMAL` of 0, and a `TIME` between equal dates. Four of the five other row errors were [a bug](../bugs/bug-migration-reports-arbitrary-row.md).
Both tests passed on those seeds afterwards, and the statements on seeds 1,300,000 to 1,300,039. In all tests on seeds 1,300,100 to 1,300,139, [one statement](../bugs/bug-repeated-alias-is-ambiguous.md) differed, and no bound was exceeded.

A model that did not write the three latest equivalents reviewed them. It confirmed MySQL's contradictions, but showed that the one for exponents hid [a wrong answer](../bugs/bug-bigint-compared-with-double.md) for `BIGINT`,
so that one now applies only to `DECIMAL`.
