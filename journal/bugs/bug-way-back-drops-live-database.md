# The way back to MySQL could drop the live database

A model that followed the manual as an operator found three defects in one section.

| Script | What happened |
|---|---|
| `operator/way-back-return-keeps-replicating` | The return never stopped the replication. A second `import start` said "drop it first", and MySQL repeated that `DROP DATABASE`. |
| `operator/way-back-fails-after-second-import` | `completion_gtids` started at 1, so MySQL refused it after an earlier way back (3546). The next statements then replayed the `DROP DATABASE`. |
| `operator/way-back-filter-lost-at-restart` | MySQL does not persist `CHANGE REPLICATION FILTER`. |

**Fix.** `ReverseReplication` refuses `import start` while the source has a channel from the group, running or not, before any advice to drop something.
That covers `import cancel` too, which drops the database. A filter that excludes the database counts only if it survives a restart. The refusal of a target with tables
now says to detach replicas first, because a replica behind another one cannot be seen. `completion_gtids` omits what the source already has. The manual resets the channel,
and puts the filter into the option file.

`SELECT @@gtid_executed`, for which the return waits, now needs the confirmation of a read. A deposed primary answered it from its own state.

**Rejected, not built.** Sending the former source only its database would give consumers different events at one position. Refusing a consumer that has the source's GTIDs
and lacks `completion_gtids` would also refuse a server that follows one imported database through a filter. So a `DROP DATABASE` still reaches a server that was left attached.

**Tests.** `WayBackIT`, and `refusesExecutedGtidsOnUnconfirmedPrimary` of `BinlogSnapshotTest`. The third script types the manual's old statements, so a copy also adds the option.
