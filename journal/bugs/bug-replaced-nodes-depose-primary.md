# Replaced nodes deposed the primary every few seconds

**Found by** a model that tested membership changes and recoveries (`membership/replaced-nodes-depose-primary`).

**Symptom.** Three replaced nodes that started again forced six promotions in 30 s.

**Cause.** They were a majority of their old membership, and every node accepted a higher epoch from any sender.

**Fix.** A node that is or follows a primary ignores the fence of a non-member. One without a primary still answers it, because the sender may be a member that it has not heard of yet.

A node to which a primary has just sent `NotMember` starts no candidacy, because its epochs would otherwise rise until they reach the range of a recovery.

**Limit.** Those nodes can still become candidates during a real failover, and delay it.

**Test.** `RetirementScenarioTest.ignoresFenceOfNonMemberWhileItHasPrimary`.

**Changed test.** `SimulatorTest` requires each counted event more than 300 times. "Cut-overs during a node's validation" occurred 305 times in its 3,000 seeds before
these fixes and 299 times after them, and in the next 3,000 seeds 258 and 266 times. No promise failed, so the floor was above that event's mean. The test keeps the floor
and its seeds, and runs 750 more.
