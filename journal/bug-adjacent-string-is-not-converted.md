# A string that follows an introduced literal is not converted (open)

A model that tested `latin1` connections found it.

In `_binary'a' 'é'`, MySQL 8.4 converts the second string from `character_set_client` to `character_set_connection` before it appends it.
`Lexer.joinAdjacentStrings` appends the bytes that it was given. With a utf8mb4 client and a `latin1` connection, MySQL gives `61E9` and
Quorate `61C3A9`. After `SET CHARACTER SET latin1`, the tester also got error 1235 for this form and for `_latin1'a''é'`.

Both need two different character sets in one session and a non-ASCII character. One literal in hexadecimal avoids them. A fix needs the
session's character sets where the strings are joined. It was not attempted.

`MysqlDifferenceTest.convertsStringAfterIntroducedLiteral` is the expected failure.
