# Two statements failed differently than in MySQL

**Found by** a model that tested 40 differential seeds from 1,400,000.

| Statement | MySQL, and now Quorate | Before | Cause |
|---|---|---|---|
| `SET int_column = date_column` | Error 1264; a `BIGINT` gets 20240131000000 | 20240131 | MySQL copies a `DATE` column to an integer as a `DATETIME`. It stores `DATE(d)` and `d + 0` as 20240131. |
| `SET number_column = COALESCE(d)`, or `IF`, `CASE`, `GREATEST` or `LEAST` of dates or times | Error 1265 or 1366 | The number | MySQL stores the text of such a value. |
| A new `CHECK (n IN (CAST('20x' AS SIGNED), 2))` | Error 1292 | Error 3819, or success without rows | MySQL evaluates a list with one type of comparison, and a constant beside a `BIGINT`, before it reads a row. `DeterminismRules` did so only for strings. |

Expressions from before group version 3 keep their results.

`INSERT ... SELECT` also stores `MIN` and `MAX` as text, unless MySQL copies them from a temporary table. Guessing that table was wrong for 15 of 273 statements, and also for
`ORDER BY RAND()`, a query of the target table and a subquery with a table or an aggregate. A computed date or time of such a query now gets error 1235 in a numeric column. A plain column has one answer, and stays.

`IF(c, 0x31, 0x32) + 0` was 1 for MySQL's 49, with or without a subquery, as were `CASE`, `NULLIF` and `ELT`. They now get 1235 as numbers; `COALESCE` and `IFNULL` agreed already. A stored expression of this
form keeps its results, because its table must stay writable. A subquery without a table also hid the existing refusal of `IF(c, date, 'a') + 0`, and gave 2024 for 20240131.
In `ConversionErrorTest`, the refusals failed before, and the grouped `MAX(d)` that succeeded by the guess is now one of them.

**Cost.** A program that copied a `DATE` column to an integer column must add 0, as in MySQL.

**Tests.** `ConversionErrorTest`, and `StoredYearUpgradeTest.keepsDateInOldIntegerColumnAfterUpgradeAndReload`.
