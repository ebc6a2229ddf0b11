# DDL with an invalid name committed the open transaction where MySQL does not, and the reverse

A model found it while it compared 229 invalid DDL statements in a transaction with MySQL 8.4.

MySQL checks the names of columns, indexes and databases, and the length of comments, after its implicit commit. Quorate's parser threw
these errors before it, so a later `ROLLBACK` undid writes that MySQL keeps. The fixer found the reverse too: MySQL's parser rejects an
invalid table name, as in ``DROP TABLE `a ` ``, while Quorate committed and then found no such table.

The parser now gives the first kind to `DeferredChecks` and continues. The check before the commit ignores them, so a later syntax error still
commits nothing, and the execution throws them. Every table name is checked in the parser. It costs nothing.

Three error codes became MySQL's: 4028 for a table without columns, 3503 for `ALTER DATABASE` of an unknown database, and 1439 for
`TEXT(4294967296)`. In 116 invalid statements, the two servers now always agree on the commit. They report different errors for a few statements with
two, and for renaming a column to an overlong name (1059 instead of 1166).

`invalid-names.sql`, recorded from MySQL, shows it in `RecordedStatementTest`. `StatementEffectTest.commitsTransactionBeforeRefusingInvalidColumnName`
was an expected failure and is now a plain test.
