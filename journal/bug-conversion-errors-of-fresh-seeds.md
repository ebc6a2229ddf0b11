# Two statements failed differently than in MySQL

**Found by** a model that tested 40 differential seeds from 1,400,000.

| Statement | MySQL, and now Quorate | Before | Cause |
|---|---|---|---|
| `SET int_column = date_column` | Error 1264; a `BIGINT` gets 20240131000000 | 20240131 | MySQL copies a `DATE` column to an integer as a `DATETIME`. It stores `DATE(d)` and `d + 0` as 20240131. |
| `SET number_column = COALESCE(d)`, or `IF`, `CASE`, `GREATEST` or `LEAST` of dates or times | Error 1265 or 1366 | The number | MySQL stores the text of such a value. |
| A new `CHECK (n IN (CAST('20x' AS SIGNED), 2))` | Error 1292 | Error 3819, or success without rows | MySQL evaluates a list with one type of comparison, and a constant beside a `BIGINT`, before it reads a row. `DeterminismRules` did so only for strings. |

Expressions from before group version 3 keep their results.

`INSERT ... SELECT` also stores `MIN` and `MAX` as text. Under `DISTINCT` or `GROUP BY`, or from the target table, MySQL can copy such values from a temporary table instead, and Quorate assumes that it does.

**Open.** A model that tested the fix compared 273 statements with MySQL, and 15 that Quorate accepts differ. MySQL stores a grouped `DATE(dt)` as 20240131000000.
It refuses `MAX(d)` grouped by the primary key, and a subquery of a derived `DATE` literal, with 1265. The first two appear to depend on whether its plan has a temporary table. No fix was tried;
`insertsGroupedDateIntoInteger` is the expected failure.

**Cost.** A program that copied a `DATE` column to an integer column must add 0, as in MySQL.

**Tests.** `ConversionErrorTest`, and `StoredYearUpgradeTest.keepsDateInOldIntegerColumnAfterUpgradeAndReload`.
