# A former primary refused reads just after it had reported `streaming`

**Found by** `bench failover --variant freeze --runs 5 --rows 300000` at peak load: `reads_failed_on_healthy_nodes=100`. A second run of three faults had none. 0.2.0 has the same code.

**Cause.** A replica [stops its reads](../returning-nodes.md) if it lacks 10,000 entries within 5 s after 3 s without an append. A primary receives no append, so its whole time in that role counted as such a silence.
After a freeze of 1.3 s it served reads, handled the queued appends with their old commit indexes, reported `streaming`, and then refused reads with error 1290 until it had caught up.
The errors of that run were not kept, so this cause comes from the code and a unit test. It fits the valid `kill` run, in which a returning node serves nothing before it is current.

**Fix.** `ReadGate` counts each poll as the primary as a contact. A pause of over 3 s is still an absence, also if the first poll after it has the outdated role.

**Cost.** After a shorter pause, a former primary serves rows of that age while it catches up, as any replica does.

**Not changed.** After an absence of over 3 s, a node still serves reads until it learns what it has missed, and then refuses them briefly. It cannot tell earlier whether the group has committed anything.
That is within the promise of 30 s. In one run under writes, a replica that was paused for 10 s served its old count for 0.28 s, and never a lower one; after 35 s its first answer was error 1290.
A read lease of 3 s would end it, but also every read during a longer stall of the replication thread.

**Tests.** `ReadGateTest.countsOnlyThePauseOfAFormerPrimaryAsAbsence` fails without the fix. One benchmark run of five faults with it was valid.
