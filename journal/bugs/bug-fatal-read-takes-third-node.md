# A fatal read sometimes took a third node

**Found by** one CI run of `FatalRequestIT.leavesTheGroupItsMajority`.

**Symptom.** A read that halts its node ran on three nodes instead of [two](bug-router-repeats-node-killing-request.md).

**Cause,** from the code and the times in the log. The router's monitor noticed the second death before the session's own connection did. The session then left the node as if it had only frozen, which allows a third attempt.

**Fix.** The loss of the monitor's connection counts too.

**Test.** That test's case `ignore_disconnect`, in which a seeded defect hides the node's death from the session's stream.
