# `group check` could skip a table that was rewritten twice

**Found by** a model that tested recovery, as a lead from reading the code. It was not reproduced on processes.

**Cause.** A step skips a keyspace that a rewrite has replaced. The command planned once more for the replacements, so a second rewrite left the table
uncompared, with the result `consistent`. A rewrite is faster than a check of all its index entries.

**Fix.** The command plans again for as long as a keyspace of its last plan has disappeared and there is a new one. After 100 plans the result is `incomplete`.

**Cost.** A table that is truncated without pause makes the check `incomplete`, and a backup then needs `--allow-unconfirmed`.

**Test.** `PlanSequenceTest`, of which two cases fail with a limit of two plans.
