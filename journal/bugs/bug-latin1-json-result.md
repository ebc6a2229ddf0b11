# A latin1 client got JSON as UTF-8

A model that tested the clients found that a session with `character_set_results=latin1` read `Köln` in a JSON value as `KÃ¶ln`, and stored that when it wrote the document back.

`ColumnDefinition.getValueCharset` converted only the types with a collation. It now converts JSON too. As in MySQL 8.4, and as for text, a character that latin1 or utf8mb3 lacks arrives as `?`.

`ResultSetEncoderTest` failed without the fix.

A model that tested the fix found that a JSON expression was labelled binary, which MySQL does only for a column, so MariaDB's driver returned bytes. It now has the results' collation, as the same class checks.
