# Table locks, metadata changes and switchovers

## Problem

`FLUSH TABLES WITH READ LOCK` gave its session a snapshot and held nothing, so `mydumper -t 4` wrote torn dumps. A metadata change
or a switchover aborted every open write transaction. The rejected options below were not built.

## Decisions

- **One gate for all five kinds of hold.** `HoldKind` says what each delays and which writers it waits for. A commit reads one
  volatile list after it has marked itself, so it takes no further monitor. Table waits are in the wait-for graph of the row locks.
- **The global lock holds commits,** as in MySQL. Waiting for open transactions instead would let one idle client stop all writes.
- **A replica refuses.** Pausing its apply would not bind a router's other replicas, and would stall cut-overs. `READ LOCAL` keeps
  the snapshot, because `mysqldump` uses it on one connection.
- **Transactions continue in the new layout after a metadata change,** whose encoded rows stay valid. MySQL's way, waiting for them
  while new statements queue, turns one idle client into an outage. A statement that overlaps the change is run again: with the old
  codec it would erase another transaction's value of the new column. The `AUTO_INCREMENT` counter now outlives the layout, or it
  would repeat uncommitted ids.
- **A switchover drains in two phases.** Pausing new transactions for the whole bound would stall every client for an idle one. Never
  pausing them does not end under load.

## Check

With a client incrementing eight tables in each transaction, five of five runs of `mydumper -t 4` through a router had equal values
in all tables. At the read address it exits with 1, and `mysqldump` works there with and without `--single-transaction`.

## Rules and constants at commit 76fbdddb

- As in MySQL, a statement with an empty key range or a false constant condition, such as `WHERE 1 = 0`, takes no snapshot and no row lock.
  A rollback to a savepoint that precedes the transaction's first table releases both.
- Error 1213 rolls back the transaction, which can then be retried. It is caused by a deadlock, a failover, or a schema
  change of a table in which the transaction holds locks. After a rewrite, it also ends a transaction whose snapshot is
  older than the finished copy. So does a table or column name that a rename has given another meaning since the transaction's
  snapshot or its write under that name. The server retries an autocommit statement itself.
- Error 1213 also discards the savepoints, so `ROLLBACK TO SAVEPOINT` then gets 1305. If a failover or schema change ends a transaction with a nested block, every statement with a table
  gets 1213 until `ROLLBACK`, `COMMIT`, `BEGIN` or `SET autocommit`, so that the outer block cannot commit a part. After a deadlock the next statement begins a new transaction, as in MySQL.
- If `SET autocommit = 1` cannot commit, autocommit stays off. A pool would reuse the connection, so set `autocommit` again, to either value, before the retry. Otherwise a failover closes the connection,
  as does the next statement that would begin a transaction implicitly, which gets error 1290. As in MySQL, errors 1205 and 1317 have no such effect.
- A search in a table that was created after the snapshot gets error 1412, which undoes only the statement. So does a read of a table whose columns
  have changed since `SHOW CREATE TABLE` printed them under that snapshot, so a dump fails instead of mixing two layouts.
- Transactions continue across an `ALTER TABLE` that changes only metadata, such as `ADD COLUMN`, unless it changes the
  `AUTO_INCREMENT` column or counter, or drops an index through which they have locked keys.
- A switchover waits up to 5 s for the open transactions, and a shutdown up to 2 s. It then pauses new ones, and waits up to
  1 s for those that began meanwhile. Autocommit statements continue.

- A wait ends with error 1205 after `lock_wait_timeout` or `innodb_lock_wait_timeout`, whichever is shorter.
- DDL resolves its names after the wait. An `ALTER TABLE` of the holder of a `WRITE` lock also lets the migrations queued before it cut over.
- These locks exist on the primary. A change of primary closes the connections that hold them.
- A replica, or a router's read address, refuses them with error 1235. It accepts `READ LOCAL` and `FLUSH LOCAL TABLES WITH READ LOCK`, which `mysqldump` 8.4 uses: that
  session then reads one snapshot and blocks nobody. After `FLUSH LOCAL`, `BEGIN` ends the lock and continues its snapshot. A dump with several connections needs the primary.
- An unfinished import does not wait for these locks. The holder of a `READ` lock or of the global read lock reads one snapshot of its
  tables. Other sessions do not share that snapshot, so dump them with one connection. A transaction under the global lock
  cannot lock rows of that snapshot (error 1044).
