# Bugs in the protocol and the router

| Bug | Found by |
|---|---|
| A statement whose result had expired was retried as if the primary had stepped down, instead of getting error 1180 | `RelaySessionTest` |
| A session that moved to another node silently lost its `LOCK TABLES` snapshot and a pending `SET TRANSACTION` | Review |
| A read that had fallen back to the primary returned error 1290 at a step-down instead of being retried | Review |
| A recovered response set `LAST_INSERT_ID()` to an explicit id, and lost the `:=` assignments of its statement | Review |
| Clients that stopped reading large rows exhausted the primary's heap | Overload runs; now `OverloadIT` |
| Large user variables exhausted the router's heap | Overload runs |
| Flyway could not baseline an existing schema: it uses `CREATE TABLE ... SELECT` unless `enforce_gtid_consistency` is `ON` | `RouterFailoverIT` |

One failure was not ours. Connector/J throws `ArrayIndexOutOfBoundsException` when a server-side `SELECT *` with a `TEXT`
column gains a column. The same program fails against MySQL 9.6.
