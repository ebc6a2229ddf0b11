# A migration from the command line lost information silently

**Found by** a model that tested release 0.2.0 as an operator.

**Symptom.** `MODIFY amount DECIMAL(10,0)` turned 9.99 into 10 with exit code 0, and could not be reverted. The revert of `ADD COLUMN` dropped later values as silently.

**Cause.** Only a SQL client got MySQL's notes, and only a revert's conversions were checked.

**Fix.** A migration has a `DataLossPolicy`, from which each plan takes its rules. Such a row is then a conflict like any other, so backfill, capture, dry run and `--on-conflict wait` need no code of their own.

- The policy is in the specification, not only in the plan. A queued or retried migration is planned later, perhaps by another primary.
- The check converts each value back, which doubles the work for its column. `ColumnChange.mayLoseInformation` exempts every pair of types that cannot lose anything, and a plan
  without another pair has no rule, so it runs the same code as before. The exemptions also cover lossless pairs whose inverse is unsupported, such as `DATE` to `DECIMAL`.
- The revert of `ADD COLUMN` was one log entry. It is now a rewrite without the option, since only a build sees every write until the cut-over. It may keep or copy no index: a row that does not fit has an entry in the old one.

**Rejected.**

| Option | Why not |
|---|---|
| A dry run before each start | Misses the writes during the build, and doubles the time |
| The existing rule `EXACT_VALUES` at group version 3 | A primary of 0.2.0 would plan a retry or a queued migration without it |
| A refusal only in the node below version 4 | A primary of 0.2.0 ignores the request's new property. `UncheckedLossGuard` therefore classifies the change in the command too. |
| That guard only in the command | The first fix. A group that did not answer the command, and had a primary of 0.2.0 when the rollout reached it, still rounded. The coordinator now runs the guard before each start, retry and revert, and halts the rollout at a refusal. |
| A refusal of every rollout while a group does not answer | One dead group would block all others |

Moving the guard showed two more holes below version 4. It compared the statement with the current table, although a queued migration converts the result of the earlier ones; a change of a type is now refused while the table has
an unfinished migration. It also missed the third revert of `ADD COLUMN`, which drops the column again; it now follows the chain to the original statement.

**Limits.** `'1.5'` to `DECIMAL(4,2)` is a conflict, because it converts back to `'1.50'`. A coordinator of 0.2.0 has no guard. Below version 4, the guard and the start are two requests, so an `ALTER TABLE` between them can change what the statement converts.

**Tests.** The four `RolloutServiceTest.*BelowVersion4`, `SqlLossClassifierTest`, `DataLossRulesTest`, `DataLossIT`, `TableChangeTest.classifiesOnlyInjectiveConversionsAsLossless`. `AlterStatementIT.countsChangedValuesInDryRun`, `StoredExpressionIT.revertsNeitherOverAssignedValuesNorToReplacedOnes`,
`RowNumberingIT` and the fault workload's reverts lose values on purpose, and now pass the option.
