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
