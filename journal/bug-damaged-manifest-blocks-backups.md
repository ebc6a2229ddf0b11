# A damaged MANIFEST on one replica fails every backup

**Found by** a model that tested the core. **Open, without a test.**

**Symptom.** With one changed bit on the running source, 4 of 4 backups failed while `status` showed no problem. 6b45cd6 has it too.

**Cause.** `SnapshotServer` does not mark the store as damaged, so `BackupCreator` selects the node again.

**Untried fix.** Mark the store if its checkpoint is corrupt.
