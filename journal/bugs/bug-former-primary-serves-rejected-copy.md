# The former primary served the rejected copy

**Found by** a model that tested the fixes of `group repair` and of externally changed tables.

**Symptom.** While the source of a `group repair` was paused, the former primary returned 5 of 10 rows and accepted a key that the chosen copy had.

**Cause.** It kept serving clients for as long as it kept its role, which it needs to promote the source.

**Fix.** Once the choice is committed, it refuses every read confirmation and log entry of its epoch. It steps down if the promotion fails.

**Cost.** No writes between the choice and the promotion of a suspended source.

**Test.** `RepairSourceIT.refusesClientsOnTheFormerPrimaryUntilTheSourceIsPromoted`.
