# One class admits a statement's tables

## Problem

The read was confirmed if the outermost query had a `FROM` clause, table locks were checked on that clause, and a write gate was entered when a scan
began. A trial that only let subqueries read user tables answered `SELECT (SELECT MAX(id) FROM t)` without a majority, and joined a table that
`LOCK TABLES` had not locked. `SET` and `DO` bound their subqueries outside all three checks.

## Options

| Option | Result |
|---|---|
| Plan first, then admit the plan's tables | Rejected. A deposed primary would report "unknown column" from an outdated catalog, `LOCK TABLES` must give 1100 before 1146, and each read that waits for its confirmation would look its plan up twice. |
| Admit from the syntax only | Rejected. Gates and snapshots need table ids and layouts of the catalog that the plan was made for. |
| Two steps in one class | Chosen. |

`StatementWalker.listTables` gives each table reference its access mode, once for each cached statement. The first step of `StatementAdmission` uses that
list for table locks, role, epoch and confirmation. The planner gets a table only as a `TableUse` with the mode from the same list, and an execution
reaches rows only through a `TableUse`, so the two steps cannot disagree. The second step enters the gates in id order and opens the snapshot.

The modes follow InnoDB: a locking clause covers its own `FROM` clause; `UPDATE` and `INSERT ... SELECT` lock their sources only at `REPEATABLE READ`;
`DELETE` and `INSERT ... VALUES` always do. So do `SET` and `DO`. They first read a snapshot, to work on replicas and for readers, which lost an update
computed from `SET @n = (SELECT ...)`. Sessions that cannot lock keep the snapshot only in autocommit, where the locks would end with the statement.
A locked value can be a pending image, so it is assigned after its confirmation, on a worker: a restart would need a new confirmation each time.

## When the snapshot opens

Opening it in the second step for every statement would be simplest, but MySQL opens none for a query of one table with an empty range
(`EmptyScanTest`), and a statement that waits for row locks should not hold an old one. Those two open it at their first scan. Every other statement
opens it at once. Whenever it opens, all tables are checked against the catalog together and their uncommitted rows are looked up once: a check
for each outer row could restart a statement that had already sent rows.

`JoinAdmissionTest` runs nine forms of reading a second table against the lost majority, `LOCK TABLES`, another session's `WRITE` lock and a lost transaction.
