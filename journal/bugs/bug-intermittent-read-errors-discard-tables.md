# Intermittent read errors during a start discarded intact tables

**Found** by a model that tested the core.

**Symptom.** All nodes restarted while a random 2% of the reads of their tables failed. All five discarded their tables.

**Cause.** Eight failed opens counted as damage while at most one file had an unreadable first block. An open makes many reads, so each
attempt failed, at a different one.

**Fix.** `ReadErrorProbe` reads the file that the last error names. The tables are discarded only if one chunk of it fails 12 times in
a row while the other files stay readable. Otherwise the start fails and changes nothing. The log already tested single blocks.

**Tests.** `DiskFaultIT.keepsTheTablesIfTransientReadErrorsFailAStart` is the former test of a start at which every read fails, with a
second case and a new fault in `DiskFaultInjector`. That case failed without the fix.
`DiskFaultIT.rebuildsTheTablesIfASectorIsUnreadableDuringAStart` shows that a persistent error still counts.
