# Bugs in the protocol and the router

| Bug | Found by |
|---|---|
| A statement whose result had expired was retried as if the primary had stepped down, instead of getting error 1180 | `RelaySessionTest` |
| A session that moved to another node silently lost its `LOCK TABLES` snapshot and a pending `SET TRANSACTION` | Review |
| A read that had fallen back to the primary returned error 1290 at a step-down instead of being retried | Review |
| A recovered response set `LAST_INSERT_ID()` to an explicit id, and lost the `:=` assignments of its statement | Review |
| Clients that stopped reading large rows exhausted the primary's heap | Overload runs; now `OverloadIT` |
| Large user variables exhausted the router's heap | Overload runs |
| Flyway could not baseline an existing schema: it uses `CREATE TABLE ... SELECT` unless `enforce_gtid_consistency` is `ON` | `FlywayIT` |
| With every replica lagging, a read that found no permit for the primary polled for one every 100 ms. The slowest of 64 clients' reads took 1.7 s; with a queue, 0.16 s. | A run with delayed replicas |
| A response beyond the memory limit closed its connection without an error, so the router ran the statement again | Twenty concurrent 15 MB rows |
| Two 60 MiB statements paused a router's other sessions for 2 s, because encoding copied each several times. With one copy, the longest pause was 0.2 s. | A bystander session during the limit checks |
| After a failover, the reply to `COM_PING` showed no open transaction although the client had not been told of its loss. A driver that skips `COMMIT` on that status would report success. | Review; now `RelaySessionTest` |
| `COM_RESET_CONNECTION` did not discard a lost transaction, so the next user of a pooled connection got error 1213 | The same |
| A delayed attachment took over the named locks and connection id of the live session before it was refused, and then released them | The same |
| `COM_CHANGE_USER` had neither the login timeout nor the limit on packets before a login | Review |
| Cursors, the syntax trees of prepared statements, and small entries of a router's session state escaped the memory limits | Review |
| `local up` printed no JDBC URL | Review |

One failure was not ours. Connector/J throws `ArrayIndexOutOfBoundsException` when a server-side `SELECT *` with a `TEXT`
column gains a column. The same program fails against MySQL 9.6.
