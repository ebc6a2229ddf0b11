# Import from a running MySQL server

## Problem

The only way in was a dump, which loaded about 15,000 rows/s: two days without writes for 3 billion rows. The targets were
300,000 rows/s while the source takes writes, and under 2 s from its last write to the first one here.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where it runs | In the primary. A promotion moves it, the epoch fences it, and one entry holds rows and position. | A separate SQL client needs its own supervision and fencing, a way past the write guard, and parses every row again. |
| Splitting a table | One connection finds chunk ends with `LIMIT 1 OFFSET n`. That works for every key type, and progress is one key. | Dividing the range from minimum to maximum needs an integer key without gaps. |
| Ordering a chunk against the binary log | Two GTID sets bound the snapshot. A chunk commits only when the position has passed the upper one, so no copied row is ahead of the position. | Watermark rows need writes to the source. A global read lock stalls it. |
| Secondary indexes | A migration after the copy, which checks uniqueness | Maintaining them during the copy writes random keys, and a half-copied table cannot show uniqueness. |
| Rows that change after the verification | A second binary log connection, with its own replicated position, compares each of them. | A set of changed keys in memory is lost at a failover and grows during a catch-up. Checking them only at the end makes downtime grow with the time since. |
| Tables without a key | The hidden id is a hash of the row and its ordinal among equal rows. | With sequential ids, each update or deletion scans the table. |
| Large transactions | Split over entries, with the count of applied changes in the position | An entry holds at most 64 MiB. |

InnoDB shows a transaction before its GTID is in `gtid_executed`. The upper bound is therefore read only after the GTIDs that were in
`gtid_owned` have left it.

## The library

Debezium's `mysql-binlog-connector-java` 0.42.1 provides the connection, event framing, GTID sets (tagged ones too) and decimals. Its source showed why
it cannot provide the rest:

- It drops the sign of a `TIME`, reads the year 0000 as 1900, returns NULL for a zero date, and has no unsigned integers.
- It skips an event that it or a listener fails on, and continues.
- It holds a whole compressed transaction in memory, decoded with default settings.

Row values and JSON text are therefore decoded here. `ImportIT` passes against MySQL 8.0.33, 8.4 and 9.6.

## What failed

- The plan was `character_set_results=binary`, which the JDBC driver refuses. Columns that are not utf8mb4 are cast to binary instead.
- MySQL escapes the line breaks of base64 values in JSON. The first decoder did not, and a table without a key then missed a row.
- Conditions on a prefix key compared the prefix with a whole value. The verification reported it.
- MySQL returns an empty string for a JSON document above `max_allowed_packet`. Copy and verification read the same empty value and
  agreed; only a later update showed the difference. Since both use one reader, the test compares through another driver.
- JSON documents first kept only their text, so a date inside one silently became a string. That now needs `--json-as-text`. Comparing texts
  missed a decimal such as 1.5, so the source now checks the type of every element. Its cost there is not measured.
- `SHOW CREATE TABLE` prints `?` for some characters in labels and expressions, so such tables are refused.

## Measurements

`ImportBenchmark`, 3 million rows, with MySQL 8.4, five nodes and the writers on one 32-vCPU AMD EPYC machine with one disk. The source took
6,500 to 8,900 writes/s during the copy. Runs alternated.

| Copied bytes in flight | Copy, rows/s | Switch |
|---|---|---|
| 4 MiB, chosen | 377,000; 376,000; 376,000 | 0.13 to 0.14 s |
| 16 MiB | 250,000; 368,000; 341,000 | 0.13 to 0.16 s |

The guess that the window limits the rate was wrong. The machine was 12 to 15% idle and waited 8% for the disk, and the apply and
replication threads used under half a core each. With indexes and verification, the rate is about 200,000 rows/s.

With 6 million rows on another host, the copy ran at 279,000, 231,000 and 322,000 rows/s, so two of three runs missed the target. Their vCPUs
waited 124, 852 and 116 s for the host, against at most 2 s for the 4 MiB runs above, so the effect of the size is unknown. The source never reached
the requested 30,000 writes/s, even without redo flushes.

The first version read each changed row on one thread. At 0.3 ms for a disk read that allows about 3,000 changes/s, so 16 threads now
load the rows first. The gain is calculated, not measured: the benchmark's table fits in memory.

## Rules and constants at commit 76fbdddb

A chunk's snapshot on the source lies between two positions of the import, and the writer reports the rows that change in between.
The copy leaves those rows to the binary log. The verification accepts any state that they had in between.

An import continues by itself after a crash, a failover or a lost connection, and applies each transaction once. If a failover
of the source changes its address, repeat `start`. It verifies all tables again when the address reaches another `server_uuid`, or the source has restarted or run any `RESET`,
because the same GTIDs can then stand for other rows. The address must therefore not balance connections. Security says how the password is kept.

- DDL on an imported table, `TRUNCATE` included, or `ALTER` or `DROP` of the database. Names match in any letter case. If a session that does not use UTF-8 writes a
  non-ASCII name, a mention of the database or of a similar name can count too.

A table with neither a primary key nor a unique key on `NOT NULL` columns is copied first, from one snapshot. Starting that
snapshot holds the table's writes for up to 2 s, or 5 s if the primary stalls, and a restart repeats the table. If writers overlap without a pause, the import takes a write lock, which also holds
reads and can deadlock a transaction as `ALTER TABLE` can. It tries that every 30 s, and fails after 10 minutes. The rows do not keep their physical order. A primary key with a prefix or a `SET`
column makes the source sort the table for each chunk.
