# A machine resumed from a memory snapshot counts as verified

**Found by** a model that compared the documents with the requirements. **Fixed where a primary has seen the later state; otherwise no fix is possible in the protocol.**

A snapshot of memory and disk restores the process, its nonce and its disk witness together. A and B are down, and D and E lag. Compare two executions:

1. C was paused at time t, and resumed later. The write w reached only A and B, and was never acknowledged.
2. C's snapshot was taken at t. C ran on and fsynced w, which A, B and C committed. C was then resumed from the snapshot.

C, D and E have the same state and receive the same messages in both. In the first they are a majority that has lost nothing, so they must promote a
primary. They therefore do so in the second, and w is lost.

| Alternative | Why it does not help |
|---|---|
| Commit on four of five | A group with two nodes down, as after the loss of a zone, would refuse writes. |
| Lower trust after a jump of the wall clock | A pause and a corrected clock look the same, so three intact nodes would refuse writes. The jump may also come only after C has voted. |
| The hypervisor's generation id | Only some hypervisors have one, and the snapshot can fall between the check and the vote. It would narrow the gap, and was not tried. |

For that case the remedy stays the documented one: reboot a restored machine before its node runs, which makes it unverified.

**The fix.** The documents said that a primary which has seen C's later state detects the rollback. It compared logs only when C's nonce changed, and a resumed process keeps
its nonce. C stayed verified, and the primary never resent what C had acknowledged. `ReplicaRun` now also marks a node stale whose reply to a later round
ends before its own acknowledgement. `ReplicaRunTest` covers that; no real machine was resumed.

The unit tests of this fix were seen to fail with it disabled.
