# A confirmed backup can hold damage that its second check no longer finds

Open in part. **Found by** the author of [the second check](../sequential-check.md#one-check-for-a-backup-reverted), by reading.

**Symptom.** The source loses a row after the first check, and is copied. If it has the row again when the second check compares it, the backup lacks the row and has `confirmed=true`.

**Cause.** Both checks compare the source, and not the copy.

**Fixed:** a repair. Another check could quarantine and repair the source meanwhile, and the repeated second check then confirmed it. The command now copies again if the source
has been quarantined for a difference since its selection. `BackupConfirmationIT.copiesAgainAfterARepairOfTheSource` had 0 rows of 1 without that.

**Open:** a client overwrites every damaged row first, or the source loses its disk. `copiesRowThatAClientOverwritesBeforeTheSecondCheck` is an expected failure.

| Option | Why it was not built, by reasoning |
|---|---|
| A peer computes the digests at the checkpoint's index | A checkpoint has the index of its flush, which is known only afterwards. A checkpoint at a chosen index would stop the source's apply for that flush, and the peer would pin a view for a whole scan, which takes hours. |
| Apply compares the row that each write replaces | A read for each write on every node |
| Copy two nodes | Their checkpoints have different indexes. |
