# A user variable was compared in a narrower character set

A model that tested the clients found it. After `SET @literal = 'é'` and `SELECT @v := ascii_column`, `@v = @literal` was error 1235, a regression of
[keeping a column's collation](bug-small-differences.md) in a variable. The fixer found wrong answers with the same cause: after `SET @upper = 'E'`, MySQL 8.4
finds `'e'` with `ascii_bin_column = @upper`, and Quorate did not.

A variable from a literal was coercible, so it was converted to the other operand's collation. In MySQL it is implicit, and the wider character set wins.

Such a variable now has `Coercibility.VARIABLE`, which wins wherever MySQL's implicit variable does. Making it implicit was rejected: `column = @literal` would become
error 1267 for two case-insensitive collations of one character set, in programs that work today. There the column's collation still applies.

**Cost.** An index on a `latin1` or `utf8mb3` column no longer serves a comparison with a `utf8mb4` variable, because that comparison has another collation.
A variable from `UUID()` or a system value [stays coercible](bug-set-names-breaks-user-variable.md).

`variable-character-sets.sql`, recorded from MySQL, failed without the fix. `MysqlDifferenceTest.comparesAsciiVariableWithUnicodeVariable` was the expected failure.
