# `group recover` replaced a reachable majority's data with an earlier generation

**Found by** a model that tested membership changes and recoveries (`membership/recovery-overrides-reachable-majority`).

**Symptom.** Three current nodes waited for `trust-disk`. A recovery from a node with older data succeeded, and suspended them.

**Cause.** A suspended node counts as one without a majority, and the command looked only for a primary.

**Fix.** The command refuses while any reachable node holds a complete copy of the current generation and the source does not. It also refuses beside a majority of the
same generation, which a source with an old membership, or behind a partition, cannot see.

**Test.** `RecoverySourceIT.refusesEarlierGenerationAndCompletesInterruptedRecovery`.
