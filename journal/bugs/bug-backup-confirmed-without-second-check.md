# A backup had `confirmed=true` although its second check was incomplete

**Found by** a model that [reviewed the promises of 0.2.0](../checks/test-change-review-0.2.0.md).

**Symptom.** If the source or the majority failed after the first check, `backup create` warned, exited with 0 and recorded `confirmed=true`.
Rows that the source had lost since the first check would go unnoticed.

**Cause.** The second check could only discard the copy or keep it, and discarding the last copy of a failed group is worse.

**Fix.** An incomplete check is repeated twice, unless the group has no primary. The backup is then written with `confirmed=false`, and the command exits with 3 unless
`--allow-unconfirmed` is given. The transfer's files stay, as hard links, so a second run in that directory replaces it without copying them again.

**Cost.** Up to two more passes, and 10 s of waiting for the source before each.

**Test.** `BackupFaultIT.doesNotConfirmCopyWhoseSecondCheckIsIncomplete` kills the majority after the first check. Without the fix, the backup succeeded.
