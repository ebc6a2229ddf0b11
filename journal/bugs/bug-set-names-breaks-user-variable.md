# `SET NAMES` made a user variable fail with error 1267

A model that tested [the previous fix](bug-user-variable-changes-with-session.md) found it. No release has it.

After `SET @v = UUID()` and a `SET NAMES` with another collation, comparing `@v` with a column gave error 1267. That fix gave the old connection collation to every
string variable, also to system constants, dates and JSON text, which never have it in MySQL.

An assignment now records whether its value has the connection's collation, and only those variables keep it. The others, and values computed from another user
variable, follow the connection as in earlier releases. The session state carries the names in a last section, which earlier releases ignore.

`MysqlDifferenceTest.comparesSystemValueInVariableWithColumnAfterSetNames` failed without the fix.
