# A catch-up snapshot deleted the only copy of extra rows

Found by a model that tested recovery. A node was quarantined with rows that the majority had lost, and then stopped beyond
the log retention. It returned, installed a snapshot and kept no copy.

Only a repair asked the primary for permission and preserved the tables. The snapshots of a lagging node and of a node that a
cut-over left out did neither.

`SnapshotInstaller` now tests a condition before each catch-up transfer and before its installation. A node that is quarantined
for a difference never catches up by itself; only a repair replaces its tables. No pass can compare such a node, so the primary
permits that repair once an operator has chosen a copy. A node that `no_majority` names, or that is the source of a running
`group repair`, asks the primary first. Copying the tables to `quarantine/` and installing anyway was rejected: the finding
would end, and later repairs delete the copy.

The cost is availability: such a node stays out of service, with an alert, until `group repair`. It cannot be the source of that
repair, because it lacks later writes.

Tests: `GroupCheckIT.keepsExtraRowsThroughARewriteAndAnAbsenceBeyondTheLogRetention`, and a new case in `RepairArbiterTest`.
The first fails without the condition.
