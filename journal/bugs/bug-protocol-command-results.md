# Four results of protocol commands differed from MySQL's

A model that tested the clients found them.

| Symptom | Cause | Now, as in MySQL 8.4 |
|---|---|---|
| `ROW_COUNT()` kept its value after `COM_PING`, `COM_INIT_DB` and `COM_STMT_RESET` | Only statements set it | 0 |
| `SHOW ERRORS` lacked the error of a `COM_STMT_PREPARE` | A preparation recorded no result | It is listed |
| An empty text could be prepared | Only text queries were checked | Error 1065 |
| `LIMIT ?` with NULL got error 1210 | NULL counted as invalid | NULL is 0 |

`PreparationTest` and `RelaySessionTest.resetsRowCountAtControlCommands` failed without the fixes.

Not changed: MySQL sets `ROW_COUNT()` to -1 after `COM_SET_OPTION`, `COM_FIELD_LIST` and an unknown statement id, where Quorate keeps the last statement's.
