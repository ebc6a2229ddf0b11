# Correcting many duplicates of one value stalled apply

**Found** by a model that tested the core.

**Symptom.** During `ADD UNIQUE (u)` with `--on-conflict wait`, 40,000 rows got one value and were then corrected. Eight failovers followed within 60 s, and the migration did not finish.

**Cause.** Each write queues a suspect, and each check of one passed the tombstones of all those rows. Apply made any number of such checks in one task, without reporting progress.

**Fix.** A check settles every equal suspect that is queued at that time. That is safe because any queued suspect may be checked between two batches, and a later write queues its own.
The background and snapshot checks skip repetitions too. Apply helps the background check for at most 1 s of processor time at once, and reports progress. No format changes.

**Test.** `RepeatedSuspectsTest`.
