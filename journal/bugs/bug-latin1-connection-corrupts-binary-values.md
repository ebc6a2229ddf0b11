# A `latin1` connection stored UTF-8 in binary columns

A model that compared the SQL engine with MySQL found it.

The statements and parameters of a `latin1` client are converted to UTF-8 on arrival. Expressions were converted back for a binary column,
but a parameter, and so every plain literal, bypassed that: `89FF` was stored as `E280B0C3BF`. `ClientText.convertForColumn` now
restores the bytes for binary and `BIT` columns.

`StatementScanner.convertFromLatin1` had two related defects. It converted `N'...'`, whose bytes are UTF-8 already, and the part of a
`_binary` literal after a doubled quote, which is how a client escapes under `NO_BACKSLASH_ESCAPES`.

The `DEFAULT` of a binary column had the same fault. DDL is parsed again from its text, without the session, so such a literal is now
given the `_latin1` introducer, which `DefaultParser` honors.

Two methods of `ParameterTest` and a new method of `StatementScannerTest` show them, and failed without the fixes.
