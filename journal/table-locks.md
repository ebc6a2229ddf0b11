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
