# Only log bytes bounded the replay after a crash

**Found** by a model that tested the core.

**Symptom.** Under a costly new `CHECK`, a killed node replayed about 270 small entries for 100 s.

**Cause.** The tables were flushed after 96 MiB of log or a full memtable, and a replay evaluates a build's expressions again.

**Fix.** `ReplayTimeLimit` also flushes once the apply thread has used 10 s of processor time since any flush. That costs at most one flush in 10 s.
After 100 s of such updates, a killed replica was healthy after 6 s instead of 16 s, in one run each on a loaded machine.

**Test.** `ReplayTimeLimitTest`.

**Not changed.** The same model suspected `MembershipChanger`, which measures a new member's backlog in entries. `node add` and `node replace` first wait
until the node serves and is not `LAGGING`, which is measured in time. A limit on the backlog's age in the protocol was written and dropped: those commands give up after 3 s
of refusals, which one large transaction could cause.
