# `node remove` beside two stalled logs stops the group

**Found by** a model that tested the core. **Open, without a test.**

**Symptom.** While the log fsyncs of two replicas hung, the removal of a healthy one was accepted, and the group had no primary until the disks returned. 6b45cd6 has it too.

**Cause.** `MembershipChanger` does not count a stalled log as blocked.

**Untried fix.** Block replicas whose durable index has stopped.
