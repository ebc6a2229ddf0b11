# A cluster file that was read half-written stayed unread

**Found by** a model that read the code for generations (`membership/LEADS.md`).

**Symptom.** A process could miss a new generation until the next edit, so a replaced node would go on serving.

**Cause.** `ClusterFileWatcher` compared only the modification time, which a copy's truncation and its write can share.

**Fix.** It also compares the size.

**Test.** `ClusterFileWatcherTest`.
