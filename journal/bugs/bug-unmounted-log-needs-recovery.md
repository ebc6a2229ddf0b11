# One start with an unmounted log needed a manual recovery

**Symptom.** A majority started once with an empty, writable mount point as `log/`. `status` advised `group create`. After the mount, every node was stale and had empty tables.

**Cause.** The start took the missing log for a lost disk. It moved the tables to `quarantine/` and replaced the disk witness.

| Option | Result |
|---|---|
| Refuse the start without an option | Rejected. A node whose log disk was replaced rejoins unaided today, and must continue to. |
| Keep the tables in place until a primary answers | Rejected. The node would have to exchange its store while it runs. |
| **Make the start reversible** | Chosen. |

**Fix.** An empty node keeps the existing witness until it stops being stale. Nothing that it does before counts, so the previous log has forgotten nothing.
When a log starts beside tables that are not its own, the quarantined tables with its storage id move back, with their markers of damage. The id file moves last,
so the next start finishes an interrupted return. An empty node with such tables reports an alert, and `status` then does not advise `group create`.

I first kept the witness after every stale start. That is safe too, but it changed what `DiskFaultTest` expects of old and damaged disks, for no practical gain.

**Limit.** A node that a primary has contacted, and that starts a second time without its log, replaces the witness. It then catches up as any stale node does.

**Tests.** `NodeStorageTest.staysVerifiedAfterStartsWithUnmountedLog` and `distrustsReturnedLogOnlyIfTheOtherLogHasCounted`, which fail with the former witness.
`keepsQuarantinedTablesWhenTheirLogReturns` expected empty tables, and became `restoresQuarantinedTablesWhenTheirLogReturns`.
