# A `DELETE` on full disks exhausted the primary's reserve

**Found by** `FullDiskIT.refusesGrowthUntilSpaceIsFreed`, in 2 of about 22 runs on a loaded machine.

**Symptom.** The primary's log waited for free space, the primary stepped down, and the `DELETE` got error 1180.

**Cause.** Compactions took space without admission. The failed runs left no files, so a passing one was sampled every 20 ms,
on disks of 160 MiB with a reserve of 53 MiB:

| Use of space on the primary | Measured |
|---|---|
| The log of the deletions | 8 to 16 MiB |
| The input of one compaction, on any node | Up to 37 MiB |
| Table files, while compactions rewrote the table; one such pass took 0.5 s | From 89 to 120 MiB in 0.35 s |

An open iterator keeps every file of its version, so the inputs of finished compactions stay until the scan ends. Each `DELETE` scans
the table, on the primary only, while the previous ones are compacted. A scan that outlasts the pass needs the table's size a second time. A streaming
`SELECT` that the client does not read fills the disk in the same way, and is the deterministic trigger.

Commit 2682ab1 is unrelated: it flushes after 10 s of apply time without a flush, and a full node flushes every 2 s.

**Fix.**

- `CompactionLimiter` makes RocksDB refuse a compaction that could leave less than a quarter of the reserve. The limit is on the total of the
  table files, so compactions do not outdate it. RocksDB retries every second.
- RocksDB assumes that the output equals the input, which would starve the compaction of mostly deleted rows. After 3 s of refusals
  without files that a reader or a compaction will return, the limit is removed for 1.5 s.
- A series of deletions may take an eighth of the reserve between two measurements, because compactions use the same free space. The first one may be as large as before.
- A refusal counts as a background error, so `Flusher` now fails only if RocksDB rejects writes.
- Found by reading: one measurement at a compaction's peak could suspend, and so depose, a primary that had been full for 5 s. It must now stay below half of the reserve for 5 s.

**Rejected.** RocksDB's maximum space fails flushes too. A listener that blocks a compaction would keep that compaction's files.

**Cost.** On a full disk, a long scan delays the return of deleted space, and fast deletions get 1021 earlier. One more thread.

**Remaining.** A single compaction whose real output exceeds the free space still runs once the limit is removed, and fails as before.

**Tests.** `CompactionSpaceIT` ran out of space without the fix. `CompactionLimiterTest`, `WriteAdmissionTest` and `DiskPolicyTest` cover the other parts.

The timeout of `FullDiskIT` in [the review of test changes](../checks/test-change-review-0.2.0.md) had another cause. In the one log that remains, the test had not yet filled the
disk: 61 MiB were free, and no write had failed. Its bound therefore stays.

After the fix, `FullDiskIT` passed all of 20 runs, in four series of five, at load averages from about 20 to 200.
