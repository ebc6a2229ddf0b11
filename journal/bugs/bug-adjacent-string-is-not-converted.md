# A string that followed an introduced literal was not converted

A model that tested `latin1` connections found it.

In `_binary'a' 'é'`, MySQL 8.4 converts the second string from `character_set_client` to `character_set_connection` before it appends it. Quorate appended the
client's bytes: `61C3A9` instead of `61E9` for a utf8mb4 client with a `latin1` connection, and the reverse after `SET CHARACTER SET latin1`.

`StatementScanner.convertStatement`, which already converted the statements of `latin1` clients, now converts such a string, also after a comment. A statement is
scanned only if it is not ASCII and comes from a `latin1` client or the two character sets differ. The check that a statement can be converted skips `_binary` literals. If the result is a text literal that is not UTF-8, as for `_latin1'a' 'é'`, and the
two sets differ, the statement gets error 1235; the documents never offered that form.

The expected failure in `MysqlDifferenceTest` bypassed the protocol layer, where the conversion is. `StatementDifferentialIT.convertsStringAfterIntroducedLiteralAsMysql`
replaces it, with the same literal and settings and more, against MySQL itself. `StatementScannerTest` and `DecoderFuzzTest` call the new signature.
