# A write arrived seconds after its error 1180

**Found by** a model that tested clients.

**Symptom.** A router was cut off for 8 s during eight `INSERT`s. Each client got 1180, found no row and retried, as the manual advises. Then the first attempts committed too.

**Cause.** The router closed its socket gracefully, so TCP went on retransmitting the requests.

**Fix.** A router that gives up a request to an unreachable node resets that connection before it sends the error.

**What no fix can cover.** A request that had arrived before the partition may still wait for a lock, and commit while the partition lasts. The router cannot tell the node, and the node cannot tell it from a router that
still waits. MySQL continues such a statement after a lost connection too. Here it ends when the node [notices the loss](bug-partition-leaves-locks-of-closed-sessions.md), and the manual says how to check that.

**Test.** `RouterConnectionResetIT.deliversNoRequestAfterItsError`.
