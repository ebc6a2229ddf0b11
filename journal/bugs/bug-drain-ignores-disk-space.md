# `drain` accepted a remaining majority that had no disk space

**Found.** A model that tested the operator's commands suspected it from the code, and the model that fixed it reproduced it.

**Symptom.** Two replicas were full but served reads, and `drain` of a third node succeeded. Stopping that node leaves no majority
with space, so inserts get 1021 for the whole maintenance.

**Cause.** A node's status did not say whether it was full.

**Fix.** The status has `disk_almost_full`, which earlier releases omit and ignore. `drain` is refused if the group has a majority
with space and would lose it. A group that has none can still be drained, to enlarge its disks.

**Test.** `FullDiskIT.refusesADrainThatLeavesNoMajorityWithSpace` failed without the fix. `GroupViewBuilder` passes the new field.

**Failed attempt.** Counting a node as full from 1.25 reserves, where it avoids the primary role, refused a drain beside a replica that could
still take writes. The limit is now one reserve, and the test fills its replicas further below that.
