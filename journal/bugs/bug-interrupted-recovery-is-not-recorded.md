# An interrupted recovery never recorded its generation

**Found by** a model that tested membership changes and recoveries (`membership/interrupted-recovery-never-records-generation`).

**Symptom.** The repeated command was refused, and a later restart of the source stopped all five nodes.

**Cause.** Only the command wrote the generation. Without it, the new counter existed in one process's memory.

**Fix.** Repeating the command writes the file, at first [only while the source was the only voter](bug-interrupted-recovery-beside-empty-nodes.md). The source also keeps the generation in its data directory until its cluster file names it.
A group's first generation needs neither.

**Tests.** `RecoverySourceIT.refusesEarlierGenerationAndCompletesInterruptedRecovery`, `ServingPolicyTest.keepsUnrecordedRecoveryAcrossRestart`.
