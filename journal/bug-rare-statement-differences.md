# Three small differences from MySQL

**Found by** models that tested clients and sessions. **Open; no fix was tried.**

| Case | MySQL 8.4 | Quorate |
|---|---|---|
| `SHOW TABLES` or an `information_schema` query begins a transaction | Takes its snapshot | The first read of a table does, so it sees later commits |
| A query ends in a NUL byte | Ignores it | Error 1064 |
| A successful `COM_STMT_PREPARE` | Clears the warnings | [Keeps them](bug-protocol-command-results.md) |

The expected failures are in `RareStatementTest` and `PreparationTest`.
