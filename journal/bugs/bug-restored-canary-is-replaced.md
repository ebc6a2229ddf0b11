# Another group replaced a canary that had just been restored

**Found by** a model that examined a chance failure of `RestoredRolloutIT` ([test-determinism-0.4.0](../checks/test-determinism-0.4.0.md)).

**Symptom.** A rollout with `--canary 1` that was submitted within about a second of a restore of its first group started the second group instead.

**Cause.** After a restore, a group starts no rollout until the earlier rollouts of the table have been compared with it. `AdmissionPolicy` kept the slot of a canary
that was queued behind a rollout, but not of one that waited for this comparison.

**Fix.** Both waits keep the slot. Groups other than canaries still have no fixed order.

**Test.** `RolloutServiceTest.keepsCanaryUntilEarlierRolloutIsComparedWithItsRestoredGroup` started `g2` without the fix.
