# Snapshots that resume

## Problem

A snapshot of 600 GB took at least 75 minutes at a fixed 128 MiB/s. It started again if the source restarted, if the receiver was
away for a minute or restarted during verification, or if one request failed and another peer answered first. Its encryption
ran on the replication thread.

## Options

| Question | Options | Choice |
|---|---|---|
| Which files does a newer checkpoint share with an older one? | Equal name and size; a hash of each file; equal name, size and last 32 KiB | The last. A replaced store uses the same names again, and hashing reads 600 GB first. The end of a table file holds a unique id, and reading it needs no new message, so it works with a source of release 0.1.0. |
| How does verification leave the download intact? | Verify in place; verify a directory of hard links | Hard links. Opening a store changes its directory. |
| How does a transfer leave the replication thread? | A second port; moving the connection after its hello | Moving it. A port would change every cluster file and firewall. |
| What sets the rate? | The builds' pacer; the log's fsync latency | Fsync latency. The builds' pacer divides worker time, and one thread that reads files stays below its floor. |
| When does a receiver give up a source? | At the first failure; never; after the time that repeating the transfer would take | The last, which at most doubles the loss from a source that never returns. |

Once snapshots carried builds, one test could not install any: every source's copy had a "block checksum mismatch" in an intact
file. `RocksDB.verifyChecksum` had taken the index of another built file from the block cache. `TableFileVerifier` opens each file
without a cache.

The pacer's constants, and the limit of one replay batch every 3 ms, come from estimates. `TransferPacerTest` shows convergence
on a model; their effect on client latency on separate machines has not been measured.

## Rules and constants at commit 76fbdddb

| A node also installs a snapshot when | Meanwhile |
|---|---|
| It was left out of a cut-over, and its build has failed or would take longer | It continues the build, and apply pauses. |
| It has replayed one cut-over after another for longer than a snapshot would take, and twice as long as its last one took | It continues the replay. |
| A read or a compaction finds a corrupt or unreadable table file, or its data differs from the majority | It is quarantined. Apply pauses; the node keeps its log and its vote. If no peer has an intact copy, it retries every minute. |

| During a transfer | |
|---|---|
| Either side restarts | The transfer continues with the missing files. A source keeps an unused checkpoint for 15 minutes, or until it pins a tenth of the tables' size and 128 MiB. |
| Compactions replace files on the source | Those are copied first, at 128 MiB/s or more. The source releases each file once it has arrived. |
| The source has released its checkpoint | The receiver keeps the table files that the next checkpoint still contains. |
| The source stays away | After 10 s, and 32 s more for each GiB received, up to 15 minutes, the receiver starts again from another peer. |
| The copy does not fit beside the node's old tables | The node waits for space, asks again every 15 s, and `quorate status` says so. One whose log was reset has already deleted its builds. |
| The log's fsyncs or the reads of requests slow down on either side | The rate, which a running build shares, falls to 32 MiB/s, or to 8 on an overloaded disk. |
| A migration runs | The node does not count as ready for its cut-over. The source's build replaces its own; it continues that build and verifies all of it again. If its log was reset, it first deletes its old tables. |
