# An outage of the archive ended every primary

**Found by** a model that tested the archive: `recovery/backlog-exhausts-heap`.

**Symptom.** After 25,000 small transactions on 20 tables, each primary in turn exited with `OutOfMemoryError`, also after restarts.

**Cause.** A segment ended at 8 MiB of payloads. Its summaries for `archive changes`, one for each table of each transaction, were 50 times that.

**Fix.** A segment also ends at an estimated 2 MiB of summaries, even within one read of the log. Such a backlog takes more objects.

**Tests.** `ArchiveFaultIT.archivesEveryEntryOfABacklogWhoseSummariesFillSeveralSegments` failed without the fix. `ArchiveTest` bounds the object's size.

**Not bounded.** A listing holds every name of the archive: about 600,000 for a busy week.
