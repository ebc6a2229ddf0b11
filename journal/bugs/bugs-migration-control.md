# Bugs in the store and in migration control

| Bug | Found by | Fix |
|---|---|---|
| A `pause` that committed between the primary's decision and its cut-over entry was acknowledged, and the migration completed anyway. | Reading the code | Apply rejects a cut-over of a paused migration. |
| A router's repetition of a completed `ALTER TABLE ... RENAME TO` got error 1146, because the table was resolved before the migration id. | Reading the code | The id is looked up first. |
| An unusable migration directory stopped the node at start and at a snapshot installation, which is how such a node passes a cut-over. | Writing `FailedBuildIT` | It is logged; only the builds fail. |
| With two nodes dead and one build failed, the migration waited without naming the cause. | The simulator | The wait reason names the nodes and the remedy. |
| Reopening a store in the same process raced with the background deletion of the generation that a snapshot had replaced. | `SnapshotTest` | Closing the store waits for the deletion. |

## A failed build that was resumed

A build that fails stops capturing writes and is deleted. If the deletion failed too, as both can on a full disk, the attempt
stayed open. The retry after a committed cut-over resumed it, found its verification in the manifest, and reported ready, so
that node **lost every write since the failure**. Review of the error paths of `ShadowBuilder` found it.
`doesNotResumeVerifiedBuildThatFailedAndCouldNotBeDeleted` had 1,000 of 1,001 rows; a retry now finishes the deletion first.

## A repeated `ALTER TABLE` that failed after it had succeeded

On 2 cores, `RouterConnectionResetIT` once got "Duplicate column name". Injected delays reproduced it: the reset cancelled
the first attempt but not its submission, so the retry found no migration with its id, and then planned against the catalog
that the first attempt had just changed. A retry now waits for an unapplied submission with its id. The test is unchanged.
