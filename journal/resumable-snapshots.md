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
