# The shadow table build

This is the design of release 0.1.0. range-pipeline.md describes what replaced its phases.

## Problem

A node must build the new layout while it applies 30,000 writes/s, and lose only seconds of work in a restart. RocksDB
has no write-ahead log here, so its memtables roll back in a crash while files and ingests do not.

## Decisions

**Named tasks in one manifest.** Every phase, and every plan of key ranges, is a task with a name and a result. The
pipeline is ordinary sequential code that runs from the top after a restart and gets recorded results back. A record
type and a resume rule for each phase was the alternative; it was not built.

**Random step ids instead of a flush at each transition.** The build state lives in the memtable with the data. Tasks
that depend on a state carry its random id, so a state that a crash discards is never entered again. Delta rounds that
were ingested ahead of the recovered state are harmless, because all later writes are blind and replay repeats them;
catch-up only waits until replay has passed the highest applied index in the manifest. Safety needs two flushes: one
after capture starts and one for verification.

**Capture starts at a node-local point,** not at the start entry. Creating keyspaces then never stalls apply, and a
first build, a rebuild and a build after a snapshot install are one code path.

**A delta, not `ingest_behind`.** RocksDB can ingest files beneath existing data, which would remove catch-up. By its
documentation that needs universal compaction and a reserved last level, set when the column family is opened, so the
finished table would keep both. Not built.

**Primary key collisions.** Keying the shadow rows by (new key, source key) would need a second rewrite to strip the
suffix. Instead colliding rows overwrite each other, an extra keyspace lists the owners of each new key, and the
remaining owner's entries are restored when another gives up the key.

## Bugs, and what found them

| Bug | Effect | Found by |
|---|---|---|
| Cancellation closed the verification checkpoint while workers still read it | JVM crash | `ShadowBuilderPropertyTest` |
| Each restart estimated the whole delta as the active generation and sealed another | Catch-up need not end under constant restarts | Reading the code while that test hung |
| Each overflow of the conflict set restarted verification and left a checkpoint behind | No progress, growing disk use | The same test, with a crash after every step |
| A restart drained the last generation again, and its tombstones deleted rows that collision repair had restored | Verification failed (731 rows, expected 736), so a rebuild | The same test; fixed with the `REPAIRING` stage |
| An exception in capture would stop apply on all five nodes at the same entry | Outage | A second model's review |
| A merge of 256 runs of 1 MiB rows, after a change of the primary key, would hold 512 MiB for each worker | Out of memory on every node; not reproduced | Reading the code |
| Progress read 0 for a moment after a restart | Misleading status | `FailureScenariosIT` |

One defect was in the test: its crash trigger could throw on the apply thread. It now fires on build threads only.
