# One node with an old data directory disabled a restored group

**Found by** a model that tested recovery.

**Symptom.** After a restore of an older backup, a node of the replaced group started, and every member retired itself.

**Cause.** A restore took the epoch range after the backup's, which can be below that of the group that it replaces. A node retired at any message
of another identity in a higher range.

**Fix.** A restore cannot ask the replaced group, whose nodes are stopped, so it takes at least the range of the current second. A later restore therefore
succeeds every earlier generation, also one from the same backup, and `status` follows it. A node retires only at a message from one of its own members.
Both defenses must fail before a group retires wrongly: a clock that is behind that of an earlier restore, and an old directory under a member's name.

**Cost.** The epochs of a restored group have 14 digits. No format changes.

**Tests.** `BackupIT.succeedsEarlierRestoreOfSameBackup` and `MembershipScenarioTest.ignoresHigherEpochRangeOfNodeThatIsNoMember`, which fail at 6b45cd6.
