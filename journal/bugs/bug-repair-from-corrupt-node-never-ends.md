# A repair from a corrupt node never ended

**Found by** a model that tested the fixes of `group repair` and of externally changed tables.

**Symptom.** The source had a corrupt block that no read had found. Scans got error 1030, and the four intact nodes stayed suspended.

**Cause.** The range had no digest of the source, so no pass covered another node, and [uncompared nodes no longer serve](bug-uncompared-node-serves-during-repair.md).

**Fix.** A majority decides such a range if no node disagrees with it. That alone passed the tester's script, but corruption can also stop
the apply of the source, which leaves no primary. So the source first verifies its files, and is refused if it knows of corruption.
Ending the repair instead was rejected, because a majority that the operator has rejected would serve again.

**Cost.** The command waits up to `--timeout` for the verification. Rows that only the source has in that range remain only in its `quarantine/`. If the others disagree there, the operator must choose again;
`status` names the command.

**Test.** `RepairSourceIT.endsARepairFromACorruptNode`. Its tables are verified in time, so it reaches only the refusal.
`RangeVerdictTest.confirmsUnanimousRangeThatTheReferenceCannotRead` covers the unreadable range.
