# Leads about wrong answers in SQL and locks

A model that had not written the fixes tried these on five nodes and a router, beside MySQL 8.4. Each bug has its own file.

## The last fixes of locks and renames

| Commit | Trial | Result |
|---|---|---|
| 2c2607e9 | Eight purges with `NOT IN`, `NOT EXISTS`, `LIMIT` and `SLEEP`, for 5 s each beside four sessions that add children under their parent's lock | No orphan, and no statement deleted fewer rows than its `LIMIT`. MySQL left orphans in the two with a derived table. Before that, a schedule showed [a bug with `SLEEP`](../bugs/bug-sleeping-statement-uses-outdated-subquery.md). |
| eadaa3e6 | Its script, and 208,610 statements of `stress_invariants.py` | Nothing lost |
| 6327a7d1 | 109 random renames of key columns, operands and their case beside other clauses, under a replica | Equal columns |

## Leads that are no bug

| Lead | Result |
|---|---|
| A join's `DELETE` whose cascade reaches the joined table | MySQL's answer depends on its plan: it deletes one row if the target is read first, and both, as Quorate does, with the other `STRAIGHT_JOIN`. Now documented. |
| Equal dates differ between `=` and `BETWEEN` | About 2,100 statements over 21 operands, with and without indexes, equalled MySQL or got 1235. MySQL itself has `20200102 = m` true and `20200102 BETWEEN m AND m` false. The tester's own statement was not kept. |
| `MIN` of a `BIT` over a window returns bytes | So does MySQL without a window. That a `BIT` stays one is documented. |
| A disconnected holder of a named lock has its waiting `UPDATE` committed | Reproduced, and equal in MySQL. The lock is held until the statement has ended. |

## Not reproduced

| Lead | Trial |
|---|---|
| `GET_LOCK` returns 1 beside another holder | Six sessions numbered 2,419 rows under one lock through 10 pauses of the primary, 5 of them with the router, and 13 promotions. No holds overlapped, and no number was repeated. Partitions were not tried. By the code, a reply that is delayed beyond a promotion can show it; that session's next statement then closes its connection, as documented. |
| `ADD FOREIGN KEY` under `foreign_key_checks=0` holds no parent | 835 races with a rename of the parent's column, beside 28,828 updates of the child: no key dangled, and no update failed or was lost. By the code, `CommitReplies` would not acknowledge a write that such a race rejects. |

## Left open

- `bigint IN ('2.5', 1.5e18)` is exact. Rounding it in `WHERE` would undo [the rule](../bugs/bug-row-matches-neither-in-nor-not-in.md) that no index or negation changes which numbers match.
- `MAX(enum_column)` of a derived table is text, where MySQL keeps its index. A `YEAR` can be assigned to a `JSON` column.
