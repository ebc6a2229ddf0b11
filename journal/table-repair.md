# Repairing a damaged table file

**Problem.** A read of a damaged block returned an error, and nothing more happened until a compaction reached that block.

| Option | Verdict |
|---|---|
| Stop the node and rebuild at the next start, as after a failure of apply | Not built. It needs a supervisor and makes the node stale. If all nodes had the same damage, as from a bug in the table file writer, one client that retries a read would leave no majority. |
| Install a peer's snapshot in the running node | Chosen. The log and the vote stay, and the old tables stay until the copy is verified. |

A snapshot must not lower the applied index, so apply pauses during the transfer, and a primary first switches over. The node
remains eligible as a last resort; a promotion cancels the repair. `damageFoundByReadIsRepairedFromPeersWithoutRestart` covers
a replica and a primary.

A checkpoint for a peer outlives its transfer by 15 minutes. It was withheld while its source was damaged, and served again after the repair. A node now
deletes its checkpoints before it replaces its tables.

Asking the peers whether one is repairing was not enough after a failover: two nodes with the leases of two primaries could both ask before either
started. A node now reports a repair before it asks (`RepairArbiterTest`).

## Rules and constants at commit 76fbdddb

| Path | Content | If it is lost or damaged |
|---|---|---|
| `log/state` | Group id, epoch, trust, log base, least index of the tables | The node moves `log/` and `tables/` to `quarantine/` and rejoins as an empty node. If that log returns, so do its tables, and the node keeps its trust unless it was readmitted meanwhile. |
| `log/*.segment` | Log entries | The node is stale until it has caught up. Damage inside an applied segment only trims the log. |
| `tables/` | RocksDB. From group version 2, the column family `shared` holds each index that has a record `shared-keyspace/ID`, under its 8-byte id, and a partial copy of the index that `moving-keyspace` names. If the record `redo-batch` or `redo-file` exists, opening the store first writes the batch that it holds or names. | The node keeps its vote, moves `tables/` to `quarantine/`, and rebuilds it from its log or a snapshot. Damage that a read or a compaction finds is repaired without a restart. |
| `log/storage-id-*`, `tables/storage-id-*` | Empty files with one name, `storage-id-NODE@CLUSTER.RANDOM`. If either names another node or cluster, the node refuses to start and changes no file: mount its own volumes, or move the directory away. If only the random part differs, it quarantines and rebuilds the tables. To use a copy of another member's tables, delete its file. After credentials with a new `cluster-id`, delete both. | A lost file detects nothing, and is created again. |
| `tables/space-reserve` | Preallocated space, without content | No effect. |
| `tables/hot-keys` | While the node is disk-bound: a format version, then the table id and primary key of each hot row | The node restarts with an empty row cache. |
| `tables/generation-*/last-open` | The number of the RocksDB write-ahead log file that the node created. If the next start finds another, and the tables differ from those of the hard-linked MANIFEST `last-open-manifest`, it renames this file to `opened-externally`, and awaits a comparison. | A lost file detects nothing; a changed one costs a comparison. |
| `migrations/` | Files of running builds; in their `partial-inputs/`, hard links to table files; in `worker/`, outputs that no build has accepted yet, which a start deletes | See migrations.md. |
| `snapshot-incoming/`, `snapshot-outgoing/` | Transfers in progress: `PEER/SNAPSHOT_ID/` and `GROUP_ID.SNAPSHOT_ID.PEER/` | The transfer starts again. |
| `archive-outgoing/` | Hard links to the table files of a running base backup | The backup starts again. |
| `events.json` | The last 500 events that this node recorded | Only those that the group has not replicated are lost. |
| `quarantine/` | The last unusable `log/`, the last damaged tables as `tables.damaged`, all tables that had no `log/state` (after the first as `tables.RANDOM`), tables of an earlier disk under their storage id, and the tables that the last two repairs replaced | Delete it once the node has caught up. |
| `warm-up/` | A scratch store, for up to a minute after a start | No effect. |
| `lock`, `drained`, `group-name`, `tables-damaged`, `quarantined.json`, `unconfirmed-snapshot`, `log/scan-required`, `log/restored` | Markers | |
