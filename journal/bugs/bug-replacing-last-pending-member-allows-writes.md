# Moving the last pending member allowed writes on one copy

**Found by** a model that read the membership commands (`membership/LEADS.md`).

**Symptom.** After a recovery, `node replace` under the same name removed the only pending member first. The group then accepted writes until the new node had its vote.

**Cause.** A voter's address changes by a removal and an addition, and the command did the same for a pending member.

**Fix.** It only adds the node, which changes a pending member's address in one entry.

**Test.** `RecoverySourceIT.movesLastPendingMemberWithoutRemovingIt`.
