# A node that `group repair` had not compared was a snapshot source

**Found by** a model that tested the fix of [the repair that skipped absent nodes](bug-repair-skips-absent-nodes.md).

**Symptom.** Two nodes with the rejected copy were absent during a repair. Two repaired nodes then lost their disks and copied the two that
had returned. Four nodes served 5 of 10 rows, and the chosen node was quarantined for its extra rows.

**Cause.** A listed node refused reads and promotion, but `SnapshotServer` asked only whether the tables were damaged. The receiver is not listed.

**Fix.** During a repair, a member can copy only the chosen node or one that a pass has compared with it. A returning node may not have
applied the start of the repair, so it also asks the primary before each transfer. If no primary answers, its own state decides. A transfer that began
before the repair continues, because its receiver misses the pass and is compared afterwards.

The other uses of such a node's tables were read and left as they are:

| Use | Why it is safe |
|---|---|
| Backup | Its own pass confirms only a node that equals the chosen copy. `--allow-unconfirmed` copies any node, as documented. |
| Promotion | A candidate applies the log, and so its listing, before it serves. |
| Verdicts of a check | Only the chosen node decides, and later the majority of the compared voters. |

**Cost.** One request to the primary for each transfer, which waits up to 2 s if the primary hangs. Earlier releases ignore the new field of the
response, and as sources they still serve every transfer.

**Test.** `GroupRepairIT.copiesNoSnapshotFromUncomparedNodes`. Without the fix, the receiver served 0 of 5,000 rows. The writes that trim the log moved
from `GroupCheckIT` to `RecoveryFixture`, so that both tests use them.
