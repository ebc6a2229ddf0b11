# A product of quotients had more digits in a text column

The model that fixed computed zeros found it, in 5 of 6,000 random decimal expressions that were assigned to a `CHAR` column.

`(1.0 / 3.0) * (1.0 / 3.0)` was stored with 36 fractional digits, and in MySQL 8.4 with the first 31 of them. MySQL cuts the declared scale of a
product to 31 digits, but the next operation reads 36: the same product times 10^20 shows them. Cutting the product itself would therefore change
the results of queries, and cutting every decimal in a text column would cut quotients, which MySQL stores whole.

A product with more than 31 fractional digits is now a `LongProduct`, a subclass of `BigDecimal` with at most 36 of them, which a string column cuts to 31. Sums,
remainders, negation and user variables keep the class. A migration that needs the results of group version 2 creates none. Rows that were stored earlier keep their digits.

A comparison of random expressions with MySQL then showed that it also cuts a quotient to 9 groups of 9 digits. Division now does the same
(`MysqlDifferenceTest.discardsDigitsBeyondBufferOfMysql`).

`MysqlDifferenceTest.storesAtMost31FractionalDigitsOfProduct`, formerly an expected failure, has the replies of MySQL 8.4 and failed without the fix.
