# A transient read error and a returning node stopped a group permanently

**Found** by a model that tested the core.

**Symptom.** Reads failed with EIO for 3 s on four nodes while the fifth was down beyond the log retention. When it returned, all
four quarantined themselves. The group had no primary, also after a restart.

**Cause.** One failed read marked a store as damaged until a restart or a snapshot, and a damaged store is no snapshot source. Damaged
nodes kept serving only while no voter answered as intact, and a node that awaited a snapshot from them did.

**Fix.** A node whose only damage is a read error verifies every table file, and drops the mark and its quarantine if all are intact.
So does one that starts with a quarantine marker for a corrupt file. An intact voter counts only while it serves reads and knows a
primary. Without one, no quarantine for a corrupt file starts, and an existing one ends after 10 s. That also covers intact voters
that are stale or full.

**Cost.** A node with a persistent read error and no repair reads its files for up to a fifth of the time. The check's status message
has the new field `out_of_service`. Earlier releases ignore it, and count as in service.

**Tests.** `SharedReadErrorIT` failed without the fix. `DiskFaultInjector` can remove an unreadable sector, which now also fails
`read`, so that a snapshot cannot copy it. The host in `RepairArbiterTest` implements the new method.
