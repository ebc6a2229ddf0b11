# Checks and leads of e8da901

A model that wrote no fix recorded 944,364 operations, 54 faults and three restored backups. Its checker detected 13 of 13 doctored records.
The only violation was [a repair that did not end](bug-repair-never-ends-under-ddl.md). Another ran three rolling upgrades from 6b45cd6 under load and migrations; every row matched.
No tester has tried the fixes after e8da901.

Seen once:

- Replicas with hung table reads count for `failures_tolerated` and `drain`.
- `node replace` timed out under continuous migrations, and succeeded when repeated.
- After `revert p --groups g1` and `revert p-revert`, `revert p` reverted only g2, which left two layouts.
- `status --problems` called four running processes unreachable on a loaded machine.

Not tried:

- A later `no_majority` finding may replace one that protects an absent, externally opened node.
- Without a primary, a replica with a hung disk may get routed reads although others are healthy.
- A damaged log segment on a running primary that a returning replica needs.
- Spring's nested transactions and Active Record; 27 unexamined differences in status flags.

A second model reviewed the version comment that keeps the values of [an old table's dump](bug-old-table-dump-changes-values.md), and the length rules for
[the charge of generated columns](bug-generated-column-charge-is-inexact.md). The comment is included, as are the rules for `HEX`, `TO_BASE64` and `CONCAT_WS`.
