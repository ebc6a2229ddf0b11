# Foreign keys on real groups

A check of [foreign keys](../foreign-keys.md) by a model that did not write them, on a loaded machine. The scripts were temporary.

## Found and fixed

| Finding | Fix |
|---|---|
| **Orphans:** a parent's rewrite replaced or converted a column, and a child came to reference it meanwhile. Apply compared only names and types. | Apply repeats the planner's checks, and rolls back with 1829 or 1833. |
| **Orphans:** another type of an operand changed the values of a generated key column. | A child is validated again. A parent gets 1833, because validating its children would need their holds. |
| The validation ran beside the pacer's budget, and through the pause after a promotion. | It charges its time. |
| Django's admin search failed for a model with a JSON column; so did `regex` lookups and `TruncQuarter`. | `DISTINCT` on JSON, match types, `MAKEDATE` |

## Runs, before those fixes

| Run | Result |
|---|---|
| sysbench-tpcc, 2 warehouses, 150 s through the router, 72 rewrites of `order_line`, `orders`, `stock` and `customer`, 7 primary kills. It sets `foreign_key_checks=0`, so a copy with checks and purges ran 12,813 of the 19,636 transactions. | Its ten checks pass; no orphan under the six keys of large tables that were queried; `group check` is clean; a MySQL replica has equal rows and the ten keys. |
| `ADD FOREIGN KEY` on 1 million rows under writes, 8 times, 4 with a killed primary. Orphans behind the scan, in a pause, in open transactions, and appearing and vanishing through the cut-over. | Never a key with an orphan. |
| `bench faults --foreign-keys --rounds 37 --seed 35`, each fault once | Valid: 474 migrations of related tables, 1,865 audits, no orphan. |
| Django 6.0: `migrate` forward and back, widening a key, `flush`, `inspectdb`, fixtures, every admin page | Works. 1235 remains for deletions with a join, windows, `JSON_OBJECT`, `JSON_ARRAY`, `STDDEV_POP`, `CHAR`, `ORD` and trigonometry. |
| Hibernate 7.1 with Flyway 13: migrations, `validate`, `update`, `create-drop`, `clean`, queries, locks | Works. 1235 remains for bulk writes with a join, `STR_TO_DATE` and `>= ALL`. |

After the fixes, `ForeignKeyMigrationIT`, `ForeignKeyDifferentialIT`, `ForeignKeyFaultIT` and `CascadeImportIT` passed once on two cores beside busy loops, in 76, 205, 179 and 49 s.

## Seeded defects

| Defect | Earlier tests | Added |
|---|---|---|
| A check releases its parent at once | `ForeignKeyLockingTest` passed, because the written child also stops a deletion | Two tests, which fail |
| The cut-over skips the last check of the log | The rest of `ForeignKeyMigrationIT` passed | An orphan under a table lock; both cases failed, though the background check can precede them |

## Changed tests

| Test | Verdict |
|---|---|
| `AlterTableTest` | Weaker: two clauses lost their cases. They now assert the number of keys. |
| `DumpCheckerTest` | As strict: the inputs are unchanged, and the lists exact. |
| `DefinitionCodecTest` | As strict: it refuses the first unknown version. |
| `ImportFailureIT` | As strict: the same assertion, on a key that is still refused. |
| `FloatAssignmentTest` | Stricter: the expected failure became an assertion, with four more cases. |
| `UniqueKeyFilterTest` | Slightly weaker: fewer inserts overlap a scan. It still fails if apply skips the incomplete filter, and a new test forces that overlap. |

Two replies in `foreign-key-definitions.sql` are deliberately not MySQL's: after the refused `RENAME TABLE unfit TO late`, MySQL 8.4 checks the key against `unfit`.
