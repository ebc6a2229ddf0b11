# A slightly slower disk on the primary stalled ADD FOREIGN KEY

**Found** by a model that tested migrations. The script is `migration/slower-primary-disk-starves-key-validation`.

**Symptom.** With 12 ms more for each fsync and steady writes to another table, the validation scanned 16,000 of 200,000 entries in 60 s.

**Cause.** A batch scanned only after it had read the log up to its view. A primary applies what the replicas have, so each new view was ahead of its own disk.

**Fix.** A batch also scans once it has read the node's log to its end. That keeps the invariant, because the unread changes are checked later. The new state
`AWAITING_LOG` permits an attempt to cut over, whose check under the hold still needs every change. Waiting for the disk in each batch was rejected, because it slows the scan.

**Test.** `ForeignKeyValidationTest` failed without the fix.
