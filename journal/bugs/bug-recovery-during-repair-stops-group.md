# A group that was recovered during a repair never accepted writes

**Found by** a model that tested membership changes and recoveries (`membership/recovery-during-repair-stops-group`).

**Symptom.** Once the pending members had their votes, the group lost its primary for good.

**Cause.** The repair's chosen node was lost, but remained a pending member, so every node with data awaited a comparison with it.

**Fix.** A primary with pending members ends any repair, within 250 ms of its start. All members copy its data, so there is nothing to choose from.

**Limit.** If empty nodes already run and catch up within those 250 ms, another `group repair` is still needed.

**Test.** `RecoverySourceIT.endsRepairFromLostNode`.
