# An import waited without end after `SET gtid_purged`, and failed after a change of `binlog_checksum`

**Found by** a model that tested the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After a dump was loaded on the source, `import complete` timed out and named no cause. | The dump's `SET gtid_purged` adds transactions without a binary log event, and the import waited for them. Only a new connection checked for purged transactions. | `UnloggedGtidMonitor` stops the import when a GTID is purged although it was not executed at the previous sample, and is not applied 10 s after a later transaction or the end of the log. |
| After `binlog_checksum=NONE`, a reconnection failed. | The library announces checksum support only while the source writes checksums, but the older files still have them. | It is always announced. |

**Failed attempt.** The 10 s first began at the sample. A model that tested it stopped a lagging import with an ordinary purge. `ImportFailureIT.waitsForPurgedTransactionWhileApplyLags` covers that.

**Rejected by reasoning.** Stopping at any purged GTID that is not applied: the import may already have received it.

**Tests.** `stopsAtTransactionsThatWereNeverLogged` and `readsLogFilesWithAndWithoutChecksums` in `ImportFailureIT`, which time out without the fixes.
