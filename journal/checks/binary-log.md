# Check of the binary log

A model that did not write the feature followed its manual with five local nodes, a router, and MySQL 8.4.2's replica, `mysqlbinlog` and `mysqldump`. Rows were compared after each case.

| Run | Result |
|---|---|
| 84 scripted sequences of DDL and writes, and all conversions between 18 string types | Silent differences, [now fixed](../binary-log.md#statements) |
| Six writers with exchanged unique values, subqueries and 3 MB transactions, 27 migrations and four kills of nodes: by GTID set from a dump, and by file and position from a replica's snapshot | Equal rows. The files of the nodes that answered had one checksum, over 131 and 305 MB. |
| A cancelled migration, a revert, a serving node that was paused through a cut-over, a restart of all nodes | Equal rows |
| A serving node with an emptied disk; a restore to before the consumer's position | Error 1236. Another node, or a new dump, gave equal rows. |
| A rolling upgrade from 0.2.0 with two postponed migrations | Equal rows after the rounding one, and error 1236 at the numbering. Through a router of 0.2.0 the consumer got neither events nor an error in 40 s. |
| An import and the way back | Equal rows. The log had no account name or password. |
| Readers, writers, a removed account, 18 streams | Refused, refused, ended, and two refused |
| Six stalled consumers and three transactions of 30 MB | Each write took 0.3 to 0.4 s, and the primary's resident memory grew by at most 152 MiB. A healthy consumer waited 60 s behind a stalled one, which the manual now says. |
| The documented dumps and loads with MySQL's and MariaDB's tools, at both router addresses and two nodes | They work, after [the fix for replicas](../binary-log.md#mysqldump). |
| `quorate events` after failovers and a restart of all nodes | Earlier events remain, and the promotion is added. |

Not run: `group recover` and expired positions beyond their integration tests, a migration on a small disk that retained log has filled, and a killed Debezium.

## Changed tests

| Test | Verdict |
|---|---|
| `FullDiskIT` | As strict. The bound on the used space is unchanged, and the retained log must now yield to meet it. |
| `AbsenceIT`, `SnapshotBuildIT` | As strict. Retention 0 restores the trimming for which they were written, and both assert it or the snapshot. |
| Other tests that need a snapshot | None replays the log instead. They empty or damage a node and assert the snapshot, or exceed `log_retention`, which also bounds the binary log. This was checked by reading. |
| `RollingUpgradeIT` | Only added assertions |
| `MysqldumpIT` | Resetting MySQL's GTIDs weakens nothing. Its expectation of error 1235 for an admin's dump of a replica recorded the regression, and is now that of a complete dump with a position. |
| `RepeatedRecoveryIT`, `RouterConnectionResetIT`, `RelaySessionTest`, `LoginCollationTest`, `NodeStatePublisherTest` | New constructor arguments only |
