# Checks and leads of the last builds of 0.2.0

On e8da901, a model that wrote no fix recorded 944,364 operations, 54 faults and three restored backups. Its checker detected 13 of 13 doctored records.
The only violation was [a repair that did not end](../bugs/bug-repair-never-ends-under-ddl.md). Another ran three rolling upgrades from 6b45cd6 under load and migrations; every row matched.
Other such models found no violation in 1,462,363 operations and 115 faults on df92057, without repairs, and in 352,259 operations and 22 faults on d691636 and 586,937 operations and 44 faults on 0d7a513, with them.
That checker runs one group.

Seen once:

- A sole member with an old `log/`, current `tables/` and no witness became primary; four writes got 1180 and had no effect. In a larger group this [lost writes](../bugs/bug-old-log-with-current-tables.md), and is fixed.
- A router on a replaced sole member did not follow a recovery by 6b45cd6 until its restart.
- For a rollout that a restore of the coordinator group had forgotten, commands advised starting a coordinator although one ran.
- After error 1213, a table read before `ROLLBACK TO SAVEPOINT` let the later statements commit alone, as after a deadlock in MySQL.
- At a load average of 84, two damaged nodes took 64 and 77 s to become healthy.
- `node replace` timed out under continuous migrations, and succeeded when repeated.
- After `revert p --groups g1` and `revert p-revert`, `revert p` reverted only g2, which left two layouts. [Fixed](../bugs/bug-revert-skips-reapplied-group.md).
- `status --problems` called four running processes unreachable on a loaded machine.

Not tried:

- A later `no_majority` finding may replace one that protects an absent, externally opened node.
- Without a primary, a replica with a hung disk may get routed reads although others are healthy.
- A fully rebuilt group may report its first use as its last. A replaced node whose first request for events fails may accept clients until its next check.
- A failed `SET autocommit = 1` is not remembered across a failover before group version 2, or after error 1041.
- A coordinator with the previous cluster file after a node has moved; the charge of generated columns near a full disk.
- Spring's nested transactions and Active Record; 27 unexamined differences in status flags.

A second model reviewed the version comment that keeps the values of [an old table's dump](../bugs/bug-old-table-dump-changes-values.md), and the length rules for
[the charge of generated columns](../bugs/bug-generated-column-charge-is-inexact.md). The comment is included, as are the rules for `HEX`, `TO_BASE64` and `CONCAT_WS`.
