# `YEAR()` is signed (open)

A model that fixed decimal arithmetic found it in a random comparison with MySQL 8.4. There `YEAR(NOW()) - 9999` is error 1690, because the result is unsigned; Quorate returns the negative difference.

No fix was tried. Stored expressions can use the function, so a fix must keep their earlier results below group version 3. `MysqlDifferenceTest.treatsYearOfDateAsUnsigned` is the expected failure.

The same comparison gave two leads without a test, in which only trailing zeros differ: a decimal with 59 integer digits, and `@u - n` after `@u := SUM(a)`.
