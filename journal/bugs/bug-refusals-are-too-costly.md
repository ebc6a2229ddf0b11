# Refusals cannot empty the pool of an overloaded client

**Open.** At 2 and 5 times a node's capacity in point writes, throughput holds, but only 0 to 28% of the capacity is answered within a second. The goal is 80%.

**Cause.** A pool that serves its queue in order sends each request at the end of its deadline, until the node answers faster than requests arrive.
That needs a refusal that costs under 17% of a write at twice the capacity, and under 5% at five times ([the formula](../admission-control.md#the-limit-of-refusing)).
It costs 22 to 45%, and [the socket alone 22% of a cached write](../admission-control.md#the-floor-of-a-refusal), so no server can meet the goal for those.

A second model reviewed these options from the measured costs, and built none:

| Option | Why it fails |
|---|---|
| Refuse before parsing | A third of a refusal's 20 to 30 µs is the read and write of its socket. That alone is above the 3 to 6 µs for five times, and near the 9 µs for twice the capacity in cached writes. |
| Refuse in a saturated router | A refusal saves only the router's batched traffic to the node, and still reads and writes the client's socket. |
| Alternate between refusing everything and nothing | The costs add up to the same bound. |

A short timeout for the wait in the application's pool avoids the problem.

**Test.** `LoadShedderTest.answersMostOfTheCapacityInTimeIfRefusalsAreCostly` is expected to fail. It is a model with a fixed cost, so a cheaper refusal must be entered there by hand.
