# A check does not complete while a table is rewritten without a pause

**Found by** a model that tested recovery, as a lead. **Open.**

**Symptom.** With 40,000 rows rewritten twice a second, two of three runs of `group check` exited with 4 at their timeout of 30 s. `backup create` needs the same check.
Neither reports a wrong result. Pause the migrations, or use `--allow-unconfirmed`.
From reading, the pass of a repair waits for such a table too, and its nodes stay out of service meanwhile.

**Cause.** Each step compares key ranges at a new log index, and a cut-over deletes the keyspaces of the plan. The table's comparison then starts again,
so it must fit between two cut-overs.

**Not attempted,** because no fix is small:

| Design | Fault |
|---|---|
| Continue at the same key in the new layout | The start of the new layout would be confirmed without a comparison. |
| Keep one read view for a whole pass | Every node would keep each replaced layout on its disk for that long. |
| Delay cut-overs during a check | A check of a large table would delay migrations without a bound. |

**Test.** `ContinuousRewriteIT.comparesTableThatIsRewrittenDuringEveryScan` is expected to fail.
