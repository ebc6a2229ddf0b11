# Two user variables of different character sets may not compare (open)

A model that tested the clients found it. After `SET @literal = 'é'` and `SELECT @v := ascii_column`, `@v = @literal` is error 1235. MySQL 8.4 and 6b45cd6 answer it.

It is a cost of [keeping a column's collation](bug-small-differences.md) in a variable, which ended wrong answers and so stays. A variable from a literal is still coercible,
so it is converted to `ascii`; in MySQL both are implicit, and the wider character set wins.

No fix was built. Making every variable implicit was rejected by reasoning: `column = @literal` would become error 1267 wherever the column's collation is not the connection's, in programs that work today.

`MysqlDifferenceTest.comparesAsciiVariableWithUnicodeVariable` is the expected failure.
