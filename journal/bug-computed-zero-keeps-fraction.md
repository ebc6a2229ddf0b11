# A computed zero keeps its fraction in a text column (open)

A model that compared migrations with MySQL found it in a generated column `CHAR(60) AS (v / 3)`.

For `v = 0`, MySQL 8.4 stores '0' and Quorate '0.000000000'. `v * 1.00` and `1.50 - 1.50` also give '0' there, and '0.00' here. MySQL's
decimal arithmetic drops the scale of these zeros, and a text column stores the value without the scale of the result type.
`Arithmetic` keeps the scale. The numbers are equal, and the nonzero quotients that were compared have the same text.

It was not fixed. The result of a stored expression must be the same on every node and equal to the stored rows and index entries, so
a fix needs a `ConversionVersion` and a rule for existing generated columns.

`MysqlDifferenceTest.storesComputedZeroWithoutFraction` and `generatesZeroQuotientWithoutFraction` are the expected failures.
