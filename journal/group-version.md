# The group version

**Problem.** Fixes after 0.1.0 change what a committed entry does: a revert must refuse values that it used to round, and
`AUTO_INCREMENT=N` must lower a counter. During a rolling upgrade, nodes of both releases apply the same log, so an unconditional
change would make their tables differ.

## How a primary learns what its members support

0.1.0 refuses trailing bytes and unknown versions in every peer message, and closes the connection. The options were judged
by reading its decoders; none was timed, because the exchange happens once.

| Option | Result |
|---|---|
| A field in the peer hello or in the heartbeat | A 0.1.0 peer would refuse every connection. |
| A new application message on the replication connection | A 0.1.0 peer would close that connection at each attempt. |
| A version in the member descriptor | 0.1.0 cannot decode the committed membership, and each restart would need a membership change. |
| An operator command | Fixes would stay off by default. |
| A request to a new peer service, on a connection of its own | Chosen. A 0.1.0 peer closes only that connection, and logs a warning every 3 s. |

All members must answer in one round, so that an answer from before a downgrade does not count. A member that stays away
holds the version back; the group keeps working, and statements that need the new version get error 1235.

The version is kept in the store's format record. 0.1.0 therefore refuses such a store, and its snapshots and backups, by its
existing check. `group create` waits for the entry, so a new group never refuses a statement for its version.

`RollingUpgradeIT` runs both releases together under load, with a migration under a primary of each release and one across the
raise.

## Only the previous release runs beside this one

Three group versions caused about 40 conditions, most of which only let a node of 0.1.0 or 6b45cd6 stay in a running group. Rolling upgrades now start
from 0.2.0. What reads stored data stays: the decoders, and the apply rules for a log tail that was written at version 1 or 2.

**Refusing an older peer.** All releases send the same hello, and a new field would make 0.2.0 close the connection. But only 0.2.0 and later announce their
address as the next frame, so a connection is now unused until that announcement. Closing it was the first idea; the old node reconnects at once after an
established connection, which would be a loop of TLS handshakes. It stays open and ignored, with one error in the log.

**Raising an older group.** Every peer that can acknowledge an entry supports version 3, so the primary needs no round of requests. It logs version 3 while
its role is still `STARTING`. Hiding the role outside the protocol was the alternative, and would have let the status and the clients disagree. New groups take the same path.

**Builds of 0.1.0 start again.** `0.1.0-cut-over.zip` is a directory of that release whose tables are from before a cut-over, and whose log has the cut-over
and later writes. It was made by stopping a node with a ready build, saving `tables/` and `migrations/`, completing the migration, killing the node and putting both back.
`ReleasedDataIT` finds every row after the rebuild.

Kept, although the review proposed to delete them:

| Code | Reason |
|---|---|
| `Task.Kind.IMPORT_PARTS`, `IMPORT_VERIFICATION` | 0.2.0 may have stored them for a build that it took over. |
| The version checks in `KeyspaceMover` and `Store.openGeneration` | They keep a store of version 1 or 2 in the layout that its version promises. |
| The optional sections of `SessionState` and `ResponseDetails` | 0.2.0 omits them when they are empty. |
| `GroupVersion.getExpressionVersion` | Tests define the stored expressions of version 2 through it. |
| The messages that name a process of 0.1.0 in `status` and `credentials` | They are the error for an unsupported upgrade. |

Changed tests, each because its old behavior no longer exists: `SessionTest` and `TestLog` (a lock grant is always logged, so the log refuses entries without a majority;
a result always has its details), `EvaluationBudgetTest` (a build survives a crash at every version), `TableFilesTest` (indexes are always partitioned), `ShadowBuilderTest` (a build of 0.1.0 starts again), `SnapshotTransferTest`,
`MigrationStartTest`, `MigrationControllerTest`, `SetColumnTest`, `StoredExpressionTest`, `ConversionVersionTest` and `DroppedKeyValuesTest` (no primary plans below version 3), and `RollingUpgradeIT` (one release).

## Formats by version

At commit 76fbdddb. A format has version 1 unless stated.

Only 0.2.0 may run beside this release. A primary raises a new or older group to version 3 before it serves, without asking the members.

| Group version | Release |
|---|---|
| 1 | 0.1.0 |
| 2 | Commit 6b45cd6, which reports itself as 0.1.0 |
| 3 | 0.2.0 |
| 4 | 0.3.0 |

| Format | Stored or sent in | Defined by |
|---|---|---|
| Log frame | `log/*.segment` | `log.FrameCodec` |
| State file | `log/state` | `log.StateFile` |
| Replication state | A state file record | `replication.DurableState` |
| Disk witness | tmpfs | `log.DiskWitness` |
| Membership. Version 2, from group version 4, while it has a pending member. | Log entries, the replication state | `replication.Membership` |
| Lineage, from group version 4: the group id and last index of each group that a recovery or restore has continued | The store (`history/ancestor/INDEX`), entry payloads | `store.payload.Ancestor` |
| Member descriptor | A membership | `cluster.admin.GroupMember` |
| Entry payload. Version 2, from group version 4, adds the commit time in microseconds, which never decreases. Version 3 also names the SQL account, for DDL and for transactions of 10 rows or more. | Log entries; the last time in the store (`commit-time`) | `store.payload.PayloadHeader` |
| Log history, from group version 4: rejected entries, catalog transitions and former table definitions. Apply trims it to 4 MiB, or 16 MiB under a retention hold. | The store (`history/`) | `store.LogHistory` |
| Binary log, from group version 4: the first index and time of each file, and the entries with several statements. A transition in the log history ends with the time zone and `AUTO_INCREMENT` option of its migration. The size of every event is part of the format. | The store (`binlog/`) | `store.BinlogIndex`, `node.binlog.BinlogCursor` |
| Retention hold, from group version 4 | The store (`history/hold/NAME`), entry payloads | `store.payload.RetentionHold` |
| Archive settings, from group version 4. The key and credentials are encrypted with the admin token. The retention hold `archive` is the progress. | The store (`archive-settings`), entry payloads; the peer services `archive-backup` and `archive-log` ask a replica for a base backup, or for entries that the primary lacks | `node.archive.SettingsRecord` |
| Archived object | A directory or a bucket | `node.archive.format.Archive` |
| Store layout | `tables/`, snapshots, backups | `store.Generation` |
| Redo file | `tables/*/redo-*`, local to a node | `store.RedoFile` |
| Table definition, rows and keys | The store, entry payloads. Version 2, at group version 2, for a table with a `SET` column, generated column or `CHECK` constraint, or without a declared primary key. Version 3, for a table with an expression that was defined at group version 3, adds the version of each expression, which can be `V4` from group version 4. Version 4, at group version 4, for a table with a foreign key or its implicit index. | `schema.DefinitionCodec` |
| Group name, from group version 4 | The store (`group-name`), entry payloads | `node.identity.GroupNameRecord` |
| Account. The role `REPLICATION` needs group version 4. | The store, entry payloads | `node.account.AccountRegistry` |
| Import record, from group version 2. From group version 3, its progress has `server_uuid`, an opaque id of the source's history. From group version 4, an entry can extend the schema by tables with `preceding_gtids`, and `import-end/ID` holds the index at which an import has ended. | The store, entry payloads | `importer.ImportEntry` |
| Migration record (version 2, at group version 2). From group version 3, a plan has the rule `VERSION_3_CONVERSION` (`schema.ConversionVersion`), and a `Requeue` entry replaces an older one. Its hidden key can continue the row number column, or list the column ids of the former key in its comment (`schema.RowIdColumn`). | The store | `migration.MigrationCodec` |
| Foreign keys, from group version 4 | Bits 3 and 4 of the last byte of a migration's specification; the position of a validation, in `NumberingCheckpoint` entries and `numbering/ID`; the children that a catalog transition has changed | `schema.ForeignKeyMode`, `node.migration.ForeignKeyValidation`, `store.catalog.CatalogTransition` |
| Data loss policy, from group version 4 | Bits 1 and 2 of the last byte of a migration's specification, an extended `Retry` entry, and the plan rules `LOSSLESS_CONVERSION` and `LOSSLESS_DROP` | `migration.DataLossPolicy` |
| Highest `AUTO_INCREMENT` counters of a table, from group version 4 | The store (`used-ids/TABLE_ID`). A table without that record derives it from version 3's `former-counter/MIGRATION_ID`. | `migration.UsedIds` |
| Rollout revision, from group version 3 | The store (`rollout-revision/ID`), and the migration entries `Fence` and `Fenced` | `migration.StoredMigrations` |
| Build state (version 2, which also defines the delta and the tasks in the manifest) | The store, local to a node. Its key ends with `/v3` if an earlier release builds the same plan with other parts. | `migration.shadow.BuildState` |
| Deferred row change | The store, local to a node | `migration.shadow.DeferredChange` |
| Build digests | The store, local to a node | `migration.shadow.DigestComparison` |
| Staged writes, from group version 2 | The store, local to a node | `store.StagedWrites` |
| Task manifest | `migrations/` | `migration.shadow.TaskManifest` |
| Sorted run | `migrations/` | `migration.sort.SortedRun` |
| A node's own events. 0.2.0 omits and ignores `reporter`. | `events.json` | `node.replica.EventHistory` |
| Group event, from group version 4. Apply keeps the newest 500. | The store (`event/TYPE/POSITION/SUBJECT`), entry payloads, the peer service `events` | `node.event.EventCodec` |
| Consistency check state and messages | The store, entry payloads, peer connections. JSON, in which 0.2.0 ignores `idle`, `unconfirmed_copy`, the `damaged` beside it, `paced`, `delay_nanos`, and a position's `table_id` and `restarted`. From group version 4, a query can have `audit_id` and `lookup_buckets`, and a negative view id makes nodes record index changes. The service `snapshot-check` is called from group version 4. | `node.check.CheckCodec` |
| Quarantine marker | `quarantined.json` | `node.check.QuarantineFiles` |
| Backup manifest (version 2). Those of 0.2.0 and earlier lack `cluster_id` and `group_id`, and their `created_at` is the end of the command. | `backup.json` | `node.backup.BackupManifest` |
| Rollout, and each group's last restore id | Tables of the coordinator group; unknown JSON properties are ignored. A missing `origin` is derived from the statement. | `coordinator.rollout.SqlRolloutStore` |
| Cluster file | `cluster.yaml` | `cluster.ClusterFile` |
| Peer framing and hello | Peer connections | `node.peer.Hello` |
| Replication message | Peer connections | `replication.message.MessageCodec` |
| Node report. From group version 4, the high five bits of its readiness hold the remaining part of the node's builds. | Peer connections | `replication.message.MessageCodec` |
| Migration message. From group version 4, a build can have the phase `SUSPENDED`, and a write latency can end with a flag that the recipient's build is behind. | Peer connections | `node.migration.MigrationMessage` |
| Version message | Peer connections | `node.version.GroupUpgrader` |
| Storage report | Peer connections | `replication.budget.StorageReport` |
| Health report, from group version 4 | Peer connections, in frames of type 6 | `replication.health.HealthReport` |
| Snapshot message | Peer connections | `node.snapshot.SnapshotMessage` |
| Stream frame | Router-to-node connections | `mysql.multiplex.Multiplexer` |
| Relay message | Router-to-node streams. A node's state and an attachment end with the group's name and id, which 0.2.0 omits and ignores. | `mysql.relay.RelayCodec` |
| Grant of a named lock | A session result. Its insert id is the router's session id, which earlier releases leave 0 and ignore. | `sql.session.LockGrantLog` |
| Response details | A session result. They may end with a flag for a dropped current database. | `sql.session.ResponseDetails` |
| Session state | Relay messages. An unsigned user variable has the tag of an integer from 2^63 on. The state may end with the collations of user variables, the variables that are a `schema.value.LongProduct`, the names of those that have the connection's collation, and a `time_zone` that the settings give under another name. | `sql.session.SessionState` |
| Statement state | Relay messages. It ends with a flag for a nested transaction, which 0.2.0 omits and ignores. | `sql.session.StatementStateCodec` |
| Admin API | HTTP paths under `/v1/`; unknown JSON properties are ignored | `cluster.admin.Endpoint` |

An unfinished migration of 0.1.0 builds again. So does one of 6b45cd6 that adds an `AUTO_INCREMENT` column, changes `CHAR` under a prefix key, widens a generated column,
swaps the names of a constraint's columns, or converts a `DOUBLE` to a string or a text to `JSON`.

If a postponed migration was submitted at version 1 and got `complete` below version 3, pass `--postpone-cut-over` to its `revert`: the group has no record of the postponement.

## Version 5

Rolling upgrades start from 0.3.0, so `RollingUpgradeIT` runs that release. Two of its tests needed a running node of 0.2.0, and are deleted: the refusal of a
migration that such a primary would round, and a recovery by such a node, which reports no generation. The remaining test now expects the binary log and the role
`replication` to work before the raise, as they do at version 4.

From version 5 the tables record the [applied epoch](bugs/bug-uncommitted-tail-hides-old-logs.md), which a node's report carries if its log ends in an earlier one.
