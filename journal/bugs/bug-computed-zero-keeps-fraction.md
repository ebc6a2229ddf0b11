# A computed zero kept its fraction in a text column

A model that compared migrations with MySQL found it in a generated column `CHAR(60) AS (v / 3)`.

For `v = 0`, MySQL 8.4 stores '0', and Quorate stored '0.000000000'. A text column gets a decimal with the scale at which it was computed, not that of the
result type. In MySQL a zero result has no scale, unless it is the sum of two zeros. Random expressions then showed that a
remainder had too few digits: '0.3' instead of '0.300' for `1.50 % 0.400`.

`Arithmetic.adjustScale` follows both rules. A migration that was planned below group version 3 keeps the old results, so that its nodes agree. Existing rows
keep their text until an operand is assigned; a generated value is stored, also for `VIRTUAL`, so rows and indexes stay consistent.

`computed-decimals.sql`, recorded from MySQL, shows it in `RecordedStatementTest`. Two expected failures in `MysqlDifferenceTest` are now plain tests, and a
method added to `StoredExpressionTest` compares the two versions. Of 6,000 random nested expressions, 5 still
[differ in their length](bug-long-product-in-text-column.md), and one in its result type.
