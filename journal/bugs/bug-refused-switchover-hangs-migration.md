# A migration never ended if the primary's build had failed and every ready replica refused a switchover

**Found by** the simulator, in about one of 15,000 seeds, such as 7002708 and 7018563. CI runs 3,000.

**Symptom.** The primary was `failed`, a majority was `ready`, and the primary requested a switchover ten times a second without end.

**Cause.** A slow or drained node refuses a switchover. The decider knew a timeout for failed builds and for silent voters, but took a
ready majority for a certain way out.

**Fix.** Once every ready voter has refused, for whatever reason, the primary repeats the failed builds once. If its own stays
failed for the timeout of a silent voter, 5 s or 5% of the elapsed time, the migration rolls back with the reason. A pause or a
postponement stops that timer. Forcing the switchover was rejected: it would overrule a drain, or give the writes to a slow node.

**Tests.** `CutOverDeciderTest.rollsBackOnceEveryReadyNodeHasRefusedToReplaceAFailedPrimary` and
`BuildOrderScenarioTest.rollsBackIfThePrimaryCannotBuildAndEveryReadyReplicaRefusesTheRole`.
