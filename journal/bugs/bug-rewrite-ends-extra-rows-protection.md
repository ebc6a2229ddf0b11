# A rewrite of a table ended the protection of its extra rows

Found by a model that tested recovery. A node that was quarantined for extra rows was repaired 1.5 s after an `ALTER TABLE`
had rewritten their table.

A finding named a keyspace, and ended with it. The primary then accepted an earlier pass as proof that the node had no rows
of its own, although that pass had found them. A pass also skipped a table that was rewritten before it had been read.

- A finding now records its table id, and `extra_rows` and `no_majority` move to the table's new keyspaces. Findings of
  earlier releases are matched by the table's name.
- A pass that has such a finding for a node does not cover that node.
- A pass that loses an unread keyspace covers no node, and starts again if a repair waits for it.

The cost is that a `DROP` or a rewrite can restart the pass before a repair.

Tests: `GroupCheckIT.keepsExtraRowsThroughARewriteAndAnAbsenceBeyondTheLogRetention`, and a new case in `RepairArbiterTest`.
`OpenFindingsTest`, `QuarantineDecisionTest` and `RepairArbiterTest` pass the new table id. No test covers the third change.
The new case fails without the second change.
