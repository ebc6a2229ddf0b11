# A product of quotients has more digits in a text column (open)

The model that fixed computed zeros found it, in 5 of 6,000 random decimal expressions that were assigned to a `CHAR` column.

`(1.0 / 3.0) * (1.0 / 3.0)` is stored with 36 fractional digits, and in MySQL 8.4 with the first 31 of them. Queries and numeric columns get the same
values on both servers.

MySQL cuts the declared scale of a product to 31 digits, but the next operation reads 36: the same product times 10^20 shows them. Cutting the
product here would therefore change the results of queries, which agree now. A fix needs a decimal that carries both scales through every
operator and function, instead of `BigDecimal`. That was not attempted.

`MysqlDifferenceTest.storesAtMost31FractionalDigitsOfProduct` is the expected failure.
