# A check does not complete while a table is rewritten without a pause

**Found by** a model that tested recovery, as a lead.

**Symptom.** With 40,000 rows rewritten twice a second, two of three runs of `group check` exited with 4 at their timeout of 30 s. `backup create` needs the same check.
Neither reported a wrong result.
From reading, the pass of a repair waited for such a table too, with its nodes out of service.

**Cause.** Each step compares key ranges at a new log index, and a cut-over deletes the keyspaces of the plan. The table's comparison then starts again,
so it must fit between two cut-overs.

**Fix.** A position carries its table's id, so the step itself continues at the start of the new keyspaces. A new plan by the client could never
win: a cut-over can fall between every plan and its first step. The restarted position then delays that table's next cut-over on the primary, through
a lease of 5 s that each step with a compared range renews. The delay therefore ends with the table's comparison, with the command or its `--timeout`,
and when the check stalls. The build continues meanwhile, and `migration show` names the reason.

**Cost.** The second rewrite within one comparison waits for as long as that table's comparison takes, which is hours for a large table. A rewrite that
follows none is never delayed, nor is one by the paced background pass, which still skips a rewritten table. A failover loses the lease until the next step,
which can cost one more restart. `DROP INDEX` and instant changes are not delayed. A 0.2.0 command drops the table id, and plans again as before.

**Rejected:**

| Design | Fault |
|---|---|
| Continue at the same key in the new layout | The start of the new layout would be confirmed without a comparison. |
| Keep one read view for a whole pass | Every node would keep each replaced layout on its disk for that long. |
| Delay every cut-over during a check | Each backup of a large table would delay an ordinary migration by hours. |
| Pause the table's migrations for a repair | A replicated pause needs a resume that survives every failure. The lease needs none, and lets the build advance. |

**Tests.** `ContinuousRewriteIT`, whose first case was the expected failure, and `RewriteDelaysTest`. The three cases of `PassProgressTest` for deleted keyspaces
moved to `CheckedIndexTest` with their code.
