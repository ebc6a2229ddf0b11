# An unreadable sector caused a restart loop

A model that tested the core made one sector of a table file return EIO. Queries got error 1030, nothing was quarantined, and the
node exited at every compaction of that file, after each restart again.

**Cause.** Only RocksDB's status `Corruption` and a missing file counted as damage. The log passed a failed read on as an
exception, so one bad sector in a segment or a state slot prevented every start.

**Fix.** A read that fails with EIO, EBADMSG or EUCLEAN is damage, in table files and redo files, and also when it reads a metadata
record. Failed writes are not, so a full disk discards nothing. The log repeats a failed read block by block and presents the
unreadable blocks as invalid bytes, which its existing rules classify. The first version did so after one failed read. A model that tested it made all
reads fail for 12 s during a start: the nodes cut intact logs, and lost acknowledged writes. A block now counts as damaged only if it
fails 12 times while other blocks of its file are readable, and tables only if they fail to open 8 times while at most one file is
unreadable. Otherwise the start fails and changes nothing. A node whose apply has stopped exits after 30 s without a primary, which
has no test.

**Tests.** `CompactionDamageIT`, with a new fault in `DiskFaultInjector`, and three cases in `DiskFaultTest`, with a new fault in
`FaultyDisk`.
All failed without the fix.
For a read error that passes, `DiskFaultTest.changesNothingWhileNoBlock...` covers the log, and `DiskFaultIT.keepsTheTablesIfTransientReadErrors...`
the tables, with another fault in `DiskFaultInjector`. Both failed against the first version.
