# Two promises that cannot hold without exceptions

A model that listed the manual's promises found that it stated each of these once with and once without its exceptions.
The conclusions below come from reasoning and from the manual of 6b45cd6.

## "A node that differs or is corrupt serves nothing until it is repaired"

The changelog said that. `consistency.md` of the same commit already had both exceptions.

| Case | Why the node cannot be stopped |
|---|---|
| No majority agrees | Let three of five nodes run, with the copies A, A and B. If the other two hold A, the third node is damaged; if they hold B, the first two are. The running nodes cannot tell, so the promise would stop all three, although a majority runs. One wrong row would stop every table. The finding raises an alert, and [`group repair`](../bugs/bug-uncompared-node-serves-during-repair.md) stops all nodes but the chosen one at once. |
| Every reachable node is corrupt | No source for a repair exists, so the outage would never end, and nobody could dump the intact rows. A read of a corrupt block fails, so no answer is wrong. |

That a node applies no writes after a failed compaction is not weaker than before: [it used to exit and discard its tables](../bugs/bug-compaction-finds-damage.md).
A node with an unreadable disk refuses to start so that it does not [discard intact tables](../bugs/bug-intermittent-read-errors-discard-tables.md).

## "A full primary steps down, and a full node is not nominated"

If "full" meant "below the reserve", five full nodes would have no primary, and no `DELETE` or `DROP` could free space, which the manual also promises.
So that rule holds for a log that cannot be written, and a primary below its reserve switches over if a majority has space.
`disk-space.md` of 6b45cd6 has the same rule, with the same threshold of two reserves.

A lower threshold is possible, and was not built. It would accept less than one more reserve of writes, and cause switchovers between disks that are about equally full.
