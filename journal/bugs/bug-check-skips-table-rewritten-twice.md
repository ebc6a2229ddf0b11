# `group check` could skip a table that was rewritten twice

**Found by** a model that tested recovery, as a lead from reading the code. It was not reproduced on processes.

**Cause.** A step skips a keyspace that a rewrite has replaced. The command planned once more for the replacements, so a second rewrite left the table
uncompared, with the result `consistent`. A rewrite is faster than a check of all its index entries.

**Fix.** The command plans again for as long as a keyspace of its last plan has disappeared and there is a new one. After 100 plans the result is `incomplete`.

**Regression.** A model that tested this fix truncated a staging table 27 times a second, and 3 of 7 backups were refused: the command planned again although it had compared
the table between two truncations. A step now reports whether it skipped a keyspace, and a scan that skipped none ends the check. A primary of an earlier release does not report it.
`PlanSequenceTest.endsOnceATableIsComparedBetweenTwoTruncations` fails without that. `FirstRangeScanTest`, `RepairArbiterTest` and `PassProgressTest` only pass the new field.

**Test.** `PlanSequenceTest`, of which two cases fail with a limit of two plans.
