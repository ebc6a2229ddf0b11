# The SQL in a versioned comment was skipped outside the parser

**Found.** A model that tested the router suspected it from the code, and the model that fixed it reproduced it.

**Symptom.** On a latin1 connection, `/*!40000 _binary'é' */` gave the bytes `C3 A9` instead of `E9`. `/*!50000 KILL QUERY n */` at the
read address got 1094 in 5 of 10 attempts. A multi-statement query was split inside `/*! SELECT '*/;' */`, and got 1064.

**Cause.** `StatementScanner` took `/*! ... */` for a comment, whereas the parser reads its content as SQL.

**Fix.** The scanner skips only the delimiters, by the parser's rule for the version. A semicolon inside still ends no statement.

**Test.** `StatementScannerTest` gained cases for each symptom, which failed without the fix.
