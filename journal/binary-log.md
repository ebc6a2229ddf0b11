# The binary log

**Problem.** Nothing could follow a group, so an import had no way back. MySQL's consumers need a byte stream with files, offsets and GTIDs,
and it must be the same on every node, or a failover breaks them. [log-history.md](log-history.md) made old entries decodable. Unless a figure is given, the
options were compared by reading the code and what the consumers require.

No file is written. A thread for each client encodes the committed entries on demand (`node.changes`, `node.binlog`), and polls every 10 ms, so the
write path wakes nobody. Writing real files would have doubled the log's disk traffic and space on every node, with or without a consumer.

## Positions

| Option | Result |
|---|---|
| GTIDs only | `mysqlbinlog` and many libraries ask by file and position. |
| An offset computed from the log index | A MySQL replica adds up the sizes of its events and reconnects with that sum, so offsets must be real. |
| A file for each entry | A replica would rotate its relay log for each transaction. |
| A file for each 4,096 indexes, with real offsets | No state, but a bulk load makes a file of gigabytes: offsets overflow, and a status must encode all of it under the global read lock. |
| **Apply ends a file after 8 MiB of entries** | Chosen. One record for each file, at most 65,536, and one counter in each batch. A position costs at most one file of encoding, and the record's time gives the retention by age. |

A control entry also starts a file. Otherwise a restored group would lack the start of its current file. The counter is raised where the applied index is,
because a check entry writes its batch early, and a restart after that would have lost the entry's bytes on one node.

The encoding is thereby a format: a release that changes the size of any event moves positions, and must do so from a new group version.

## GTIDs

My first design was the log index as the number. But a GTID can carry one DDL statement, and an import creates its database and all tables in one entry.
Splitting that entry would have made the start of an import non-atomic, so apply records the extra statements and later numbers shift. The XID is the log index.

## Statements

The submitted text of a migration is unusable: a revert has none, and the text does not fix `NOW()`. The statement is derived from the two definitions, with the
time zone from the history and the start time from the initial values. Generated changes against a real replica (`ReplicatedStatementIT`, 112 seeds) and the other tests found three wrong guesses:

- `DROP KEY k, ADD KEY k (...) INVISIBLE` keeps the old visibility in MySQL 8.4. It needs `ALTER INDEX`.
- An import creates a table before the index of its `AUTO_INCREMENT` column, which MySQL refuses. The attribute now arrives with the index.
- Stored JSON can hold `-1.50`, which no double prints. It is sent as a decimal.

A later [check](checks/binary-log.md) found more statements that left a replica with other rows, and no error:

| Cause | Fix |
|---|---|
| A `FLOAT` default was printed with six digits. | All digits are printed, also for `DOUBLE`. |
| An expression default of a `TIMESTAMP` ran in UTC. | The statement has the migration's zone. |
| The start time was the latest stored value, but a column can round `NOW(6)` up, and a `TIME` took the date of the reading. | `InitialValues` uses lower bounds. Logging the time would have changed the entries that 0.2.0 has already written. |
| Without a primary key, a renamed unique index moved behind another, which then decided the order of a later numbering. | The other unique indexes are added again. That alone failed, because MySQL ignores an index that is dropped and added unchanged; it needs `FORCE`. |
| MySQL changes a collation in place. It keeps outdated generated values, crashes at the next update of an indexed one, and keeps the spaces of `CHAR` in `BINARY`. | `ALGORITHM=COPY` |

**A new `AUTO_INCREMENT` column** has the numbers that the primary logged in a hidden column, under concurrent writes. A replica would number differently, and then update the wrong rows without an error.

| Option | Result |
|---|---|
| Emit the hidden column and its updates | Exact, but a snapshot from that time lacks the column, and it outlives a rollback. |
| Refuse the migration while a consumer exists | The group does not know its consumers. |
| Always end the stream | Also for an empty table. |
| **Check the logged numbers, and end the stream only if they are not MySQL's** | Chosen. It reads the log of the numbering again. |

## Rows

A transaction logs net changes, so `RowOrder` sorts them by the unique keys that they release and take, and splits one row of each cycle. Deleting all changed rows
first would be simpler, but shows consumers no updates. An import's changes keep the source's order, which is valid.

## Retention

Replicated holds were not needed: each node derives a hold from the files' times. It leaves four reserves free, two more than the log of absent members does,
because write admission and compactions count only space that is free. Leaving room for a rewrite of every table would spare the trimming, but keeps no log on a half-full disk.

The hold's time comes from a thread of its own. I first read it in the disk policy, which a stalled table file would then have stopped.

## Speed

These figures are from a loaded machine. A transaction with one row of 200 bytes first took 6.0 to 6.9 µs of a stream's thread, and 30% of that was one metadata read for each entry,
to learn that it was not rejected. One prefix scan for each 1,000 indexes, reused buffers and a constant `BEGIN` event together brought it to 2.5 to 3.2 µs. A stream now also encodes while its previous packets are sent.

At 15,000 writes/s, two runs of `BinlogBenchmark` had a lag of 14 ms at the median and 24 to 25 ms at p99. Their first catch-up through the router reached 64,000 and 174,000 rows/s, and a repeated one 233,000.

Until the log reaches its budget, each segment is a new file that is first filled with zeros, which doubles the bytes written for the log.

At 30,000 writes/s (6f51e07b, `-Dseconds=6`, three alternating runs on a dedicated machine whose host was busy), retention had no visible cost in latency. The runs with it include the catch-up.

| `-DretentionHours` | Catch-up, rows/s | Lag p99, ms | Write p99 alone, ms | With a consumer, ms | MiB written by five nodes |
|---|---|---|---|---|---|
| 0 | | 24; 23; 23 | 14.0; 4.5; 19.9 | 6.6; 5.7; 6.0 | 2,371; 3,052; 3,025 |
| 24 | 152,000; 85,000; 118,000 | 39; 23; 19 | 15.4; 5.6; 4.6 | 19.7; 6.2; 6.5 | 3,738; 3,981; 4,003 |

## mysqldump

With `gtid_mode=ON`, `mysqldump --single-transaction` takes the global read lock, which readers, writers and replicas refuse. Those two roles therefore see `OFF`.
An admin's dump of a replica was at first refused, which broke a use of 0.2.0.

| Option | Result |
|---|---|
| Accept every global lock on a replica | A dump with several connections would be inconsistent. |
| Show `gtid_mode=OFF` on replicas | A MySQL replica could no longer follow one by GTID set. |
| **Accept only `FLUSH LOCAL TABLES WITH READ LOCK`, as one snapshot of that session** | Chosen. `mysqldump` 8.4.2 sends that spelling, as it does `READ LOCAL`. `BEGIN` continues the snapshot, so the position is exact whenever it is read. |

Imports ignore the global lock, and their snapshots can open after it. The least index of all snapshots was therefore too early. It is now the index of the imports'
snapshots, because nothing else changes under the lock, and error 1236 if they have no common one.

## Changed tests

- `AbsenceIT` waits for the smallest log, so its cluster sets `binlog_retention_hours: 0`.
- `MysqldumpIT` resets the GTIDs of MySQL before each case, because a dump of a group now sets `gtid_purged`, which must not overlap.
- `FullDiskIT` waits between cases until earlier data is gone. It now shrinks the disks first, so the retained log must yield.

## Rules and constants at commit 76fbdddb

| In the group | In the log |
|---|---|
| A transaction | The net change of each row, ordered so that a unique key is released before it is taken. A change of the primary key, and one row of each cycle of exchanged keys, is a deletion and an insertion. |

A migration that adds an `AUTO_INCREMENT` column ends the stream with error 1236 if MySQL could number the rows
differently: after concurrent writes out of key order, or with several rows and no key. Take a new snapshot then.

### Positions

| Statement or variable | Result |
|---|---|
| `SHOW BINARY LOG STATUS`, `@@gtid_executed` | The node's position. After `START TRANSACTION WITH CONSISTENT SNAPSHOT`, exactly that of the snapshot, also on a replica and without a lock. |
| `SHOW BINARY LOGS`, `@@gtid_purged` | What this node retains. Only the last file's size is exact. |
| `@@server_uuid`, `@@server_id` | The same on all nodes of a group |
| `@@gtid_mode`, `@@log_bin` | `OFF` for the roles `reader` and `writer`, which get error 1227 from the statements and the protocol |

- A node serves 16 streams. One of them at a time holds a transaction above 2 MiB. If its client is slow while others wait, the rest goes to a temporary file; without space for that, it delays them for up to 60 s.
- A node that has installed a snapshot has only the files that start after it. Until the next one, it also refuses `SHOW BINARY LOG STATUS`.
- Each transaction depends on the previous one, so a MySQL replica applies them with one thread.
- `SHOW BINLOG EVENTS`, `SHOW REPLICAS`, `PURGE BINARY LOGS`, `FLUSH LOGS` and semisynchronous replication are not supported.
- Under `FLUSH TABLES WITH READ LOCK`, the position gets error 1236 while an import is within a large transaction, or if two imports have no common one. Try again.
