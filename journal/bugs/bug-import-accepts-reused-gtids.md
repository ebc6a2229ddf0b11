# An import accepted reused GTIDs

**Problem.** A source that is restored from a disk snapshot keeps its `server_uuid`, and gives the numbers of the lost transactions to new ones. The import
compared only numbers, so it kept a lost row, skipped a new one, and completed.

The [full comparison](../import-completion.md) at the completion finds that, but only during the downtime, and not with `--trust-binlog`.

| Option | Result |
|---|---|
| Verify again after every reconnection | Each failover here, and each network fault, would repeat hours of work. |
| Store the commit time of the last transaction, and read it again | Needs a file that may be purged, has nothing to compare before the first transaction, and misses a change without a GTID. |
| Verify again when the server's start time or its count of `RESET` statements changes | Chosen. A history is rewritten only by a restart or by `RESET BINARY LOGS AND GTIDS`. It also covers a crash with `sync_binlog=0`. |

Every SQL connection of a run checks this history id, so a completion cannot reach a restored server before the run has noticed. The cost is one verification
after a harmless restart or `RESET REPLICA`. A virtual machine that is restored with its memory keeps the id; only the full comparison finds that.

The id is stored in the progress's `server_uuid`, which every release only compares. The format is therefore unchanged, and a primary of either release verifies
again after one of the other.

Tests: `ImportCompletionIT.verifiesAgainAfterRestartOfSource` and `verifiesAgainAfterSourceReusedGtids`.
