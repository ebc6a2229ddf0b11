# A statement inside a comment ran

**Found by** a model that tested clients. A model that tested imports found the last row.

| Text | Symptom | Cause |
|---|---|---|
| `--` before a control character | In a multi-statement query, a `DELETE` inside the comment ran. | The splitter required white space, and the lexer did not count 0x7F. |
| `"a\"` under `ANSI_QUOTES` | A false error 1064 | The splitter applied backslash escapes to the identifier. |
| A comment inside `/*!99999 ... */` | A false error 1064 | MySQL allows one level there. |
| A line comment before `ANALYZE TABLE` on an import's source | The import stopped, as at DDL. | Only block comments were skipped. |

**Fix.** Each follows MySQL's rule.

**Tests.** `StatementScannerTest`, `BinlogDecoderTest` and `expressions.sql`.
