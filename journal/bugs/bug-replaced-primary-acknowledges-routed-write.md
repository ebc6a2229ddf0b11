# A router forwarded the acknowledgement of a replaced primary

**Found by** a model that reviewed changed tests, by reading. A tester's two runs (`membership/harness/run_generation_change`) lost nothing, because the new generation had a primary with a higher epoch.

**Symptom.** With the new generation's nodes not started yet, a routed `UPDATE` that waited for a lock on the old primary succeeded a second after the router had logged the change. The restored group lacked it.

**Cause.** A session compared generations before it sent a request. With one in flight, it left its node only for a higher epoch, or after 5 to 15 s without a primary.

**Fix.** A change of the generation ends the session at once, and each response is compared too, because it can precede that check. The client gets 1180. It costs one volatile read and one comparison of strings for each response.

**Limit.** The statement can still commit in the replaced data, which 1180 allows. A reply that arrives before the router learns of the change is [the limit of the design](bug-old-majority-writes-after-recovery.md).

**Test.** `RepeatedRecoveryIT.routesOnlyToNewestGenerationWhileBothServe` has a waiting update.
