# A second start without the log volume deleted the tables

**Found by** a model that tested the fix for [exchanged volumes](bug-exchanged-volumes-delete-tables.md).

**Symptom.** Every node of a group started while its log volume was not mounted. The start failed at the unwritable mount point, and the service manager repeated it.
No table file was left on any node. Two starts with a writable mount point did the same.

**Cause.** A start without `log/state` quarantines the tables in place of the previous copy. The second start replaced the rows with the empty tables of the first.

**Fix.** Such a start replaces no copy, and uses a new name if there is one. With an unwritable `log/` it fails before it moves anything.
It creates the new tables only after the log's state, so that a loop of failed starts adds no copies. Damaged tables have their own name, and replace only damaged ones.

**Cost.** Each loss of `log/state` leaves a copy of the tables until an operator deletes it.

**Limit.** A start on an empty, writable mount point replaced the node's disk witness. That has [its own fix](bug-unmounted-log-needs-recovery.md).

**Tests.** `NodeStorageTest.keepsQuarantinedTablesWhenTheLogIsMissingAgain` and `keepsQuarantinedTablesWhenTheNewOnesAreDamaged`, which fail without the fix. The unwritable directory was tried only by hand, because root ignores its mode.
