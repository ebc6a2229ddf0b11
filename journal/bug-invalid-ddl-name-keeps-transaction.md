# DDL with an invalid name does not commit the open transaction

Open. A model found it while it compared 229 invalid DDL statements in a transaction with MySQL 8.4.

MySQL checks the names of columns, indexes and databases, and the length of comments, after its implicit commit. Quorate's parser reports
these errors (1044, 1059, 1102, 1166, 1280, 1628, 1629, 1688) before it, so the transaction stays open and can still be committed or
rolled back. Nothing is committed that MySQL would not commit.

Committing on these codes would be wrong for a statement that also has a later syntax error, which must not commit. A fix has to move the
checks from the parser to the editors of the definition, and was not attempted.

The same comparison found other codes for a few invalid statements, also unchanged: 1113 instead of 4028 for a table without columns, 1049
instead of 3503 for `ALTER DATABASE` of an unknown database, 1064 instead of 1439 for `TEXT(4294967296)`, and 1059 instead of 1166 for
renaming a column to an overlong name.

`StatementEffectTest.commitsTransactionBeforeRefusingInvalidColumnName` shows the open transaction as an expected failure.
