# The lineage of a group

**Problem.** A recovery or restore takes a new group id and reuses the log indexes above its starting point. A reader of the log that knows a group id and an
index could not tell whether its position is part of the present history.

**Decision.** The tables hold one record for each predecessor: its group id, and the last index that was kept. They are thus in snapshots, backups and consistency checks.

| Option | Result |
|---|---|
| A list in the membership or the replication state | Rejected. Backups hold neither, and a state slot has 32 KiB. |
| Each primary logs its own id if it is missing | Rejected. The starting index may be trimmed by then, and a backup could precede the entry. |
| **The operation writes the record** | Chosen. A restore adds it to the copied tables. A recovery appends group version 4 and the record before its membership entry. |

The key is the last index, which rises with every operation, so apply needs no read of an unwritten batch.

**Limits.** A backup of 0.2.0 or earlier has no group id, so its record has the id 0, and operations of those releases left no record. A crash between a recovery's
new identity and its first entries loses the name of the predecessor. A reader then finds its group id unknown, which is the safe answer.

**Test.** `LineageIT`.
