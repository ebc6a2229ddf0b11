# A damaged block that a compaction found stopped the node and removed its vote

A model that tested the core flipped one bit in a table file on each of three replicas, and then inserted rows. All three
exited, restarted as stale with intact logs, and the group needed `group recover --accept-data-loss`.

**Cause.** After a failed compaction RocksDB refuses every write, and any failure of apply stopped the process. The next start
discarded the tables and classified the whole disk as damaged.

**Fix.** Damage now stops only apply. The unwritten entries stay queued, the node reports itself unable to be primary, and the
existing quarantine and repair replace the tables. A start without usable tables keeps the trust of its log.

- Treating such a node as one that awaits a snapshot would lose writes: that state binds a candidate only to the log's base, but
  these entries have counted toward commits. The node instead reports an applied index that its log continues, and `UNABLE`, as a
  quarantined node does. No message or file changes, so older peers handle it correctly.
- `paranoid_checks=false` would let apply continue, but also hides failed flushes and missing files. Not built.

**Limit.** If no node has intact tables, one whose compaction has failed serves reads but applies nothing, and exits after 30 s without a primary.

**Tests.** `ApplyAfterDamageTest`, `CompactionDamageIT`, `DiskFaultTest.staysVerifiedWithoutTables...` and
`DiskFaultScenarioTest.keepsAcknowledgedWritesThatOnlyANodeWithoutTablesHolds`. Without the fix, the last one lost acknowledged writes, and the second
and third failed; the first needs its new methods. `Machine` gained `loseTables`.
`DiskFaultIT` expected a node without tables to be stale, which was the bug. It now requires that the vote of such a node keeps
the writes that only it holds.
