# The archive

**Problem.** A `DELETE` without `WHERE` could be undone only from the last manual backup. [log-history.md](log-history.md) made committed entries readable later;
this entry is about keeping and replaying them. Unless a figure is given, the options were compared by reading the code.

**A replay with many migrations is slow.** Testers saw 22 to 2,400 entries/s. On a loaded host, 60 rewrites of a table of two rows with 120 other DDL statements replayed at 57 entries/s, and 15 of 25
stack samples were in `LogReplayer.waitForBuild`. The replay runs each real build to its end before the next entry, and a build's steps take about 0.1 s whatever the table's size.
The published rate is for writes alone. The rows were right, and nothing was changed.

## Who uploads the log

| Option | Result |
|---|---|
| A replica, with boundaries that the primary logs | Spares the primary a few percent of a core. It needs an assignment, a takeover rule, and a path for the progress back to the primary. |
| **The primary** | Chosen. A promotion is the takeover. It uploads only applied entries, so a deposed primary writes nothing wrong, and overlapping segments are equal. |

The progress is a retention hold, renewed every 10 s. An archived hold does not cause another, so an idle group writes nothing. A restore to a time needs an entry at or after that
time, or the archive could not tell an idle group from a lost tail. The command therefore has the primary commit one. A heartbeat would have done that for a lost cluster too, at the
price of an object every few seconds from each idle group; there the error names the last time, and `--until latest` takes it.

Replicated holds now have the binary log's budget, which ends two reserves before that of absent members.

A hold cannot give entries to a node that has installed a snapshot, or whose disk is smaller. As the primary, such a node at first skipped them, and moved the hold, so that the others
trimmed them too. It now asks the replicas. They upload the segment themselves: fetching would carry entries of up to 64 MiB over the request channel, and refusing the promotion would
trade availability for the archive. After five failed rounds with a writable archive it accepts the gap, because one replica without the mount must not keep later writes out.

## Objects

Names hold the indexes and times, so planning, status and pruning are one listing, and there is no catalog object to keep consistent or to lose. Each object has its own AES-GCM key
from its name and a random salt. The tag is the checksum, and also detects exchanged objects. No object exceeds about 12 MiB, so no streaming mode or multipart upload is needed; a larger entry is split.

| Incremental by | Result |
|---|---|
| A hash of each file | Reads the whole table for every backup, on a node whose disk is the bottleneck. |
| **Node, name, size and modification time** | Chosen. Table files are immutable, and a checkpoint's hard links keep the time. Each new file is verified once, since later backups would inherit its damage. |

The key is a file, and not derived from the admin token, which rotates and is lost with the cluster. Copying it and the S3 credentials to 600 hosts would not be one command, so
they travel in the log, sealed as an import's source is. Of the two S3 clients, MinIO's brings Kotlin, OkHttp and a second Jackson; the AWS SDK runs on the JDK's HTTP connection. Its defaults read profiles and
can ask an instance metadata service, so every such setting is fixed.

## Restore

The replay runs in the command, with the real `Applier`, handlers and builds, and compares each entry's outcome with the archived one. A whole group becomes an ordinary backup, whose
restore pauses migrations only then. Replaying on a node would have survived the operator's terminal, but costs that node a second copy of the tables and its latency.

| A table returns as | Result |
|---|---|
| `INSERT` statements | Takes locks, but every type, generated column and hidden key needs a lossless text form. |
| **Row images in write entries** | Chosen. Exact, and the binary log shows them. The staging table's digest is compared before the rename, which also covers repeated requests and a client's write. |

Foreign keys are left out. Kept, they would refer to today's parents, which may lack the rows, and would block or cascade changes of the live tables.

`changes` needs the account, which no entry had. Payload format 3 adds it to DDL and to transactions of 10 rows or more, so the common write is unchanged. The primary
summarizes those entries into small objects, because decoding them later would need the definitions and a download of the whole log.

Changed tests: `StoreTest.refusesNewerFormats` uses payload format 4, because 3 now exists. `BinlogBenchmark` shares its writers with `ArchiveBenchmark`.

## Measurements

`ArchiveBenchmark` with `-DwarmUpSeconds=15 -Dseconds=6`: one run on a quiet 32-core machine, of the code of ede20625, with a directory on the nodes' disk.

| Writes/s | Largest lag | Write p99 with the archive; without | Replay | Load of the table |
|---|---|---|---|---|
| 30,013 | **5.8 s**, against a goal of 5 | 5.1 ms; 3.8 | 312,000 entries/s, of 616,065 | 63,000 rows/s |

I had assumed that writing a segment costs a few milliseconds. Two things made it slow; the times are for one object of 8 MiB, on a loaded machine.

| Code | Time | Cause of the gain |
|---|---|---|
| As timed above | 510 to 930 ms | |
| One sync for each file (61d567a6) | 130 to 170 ms | `Files.write` with `SYNC` had waited for the disk after each 8 KiB. |
| Encryption in updates of 1 KiB (095357c9) | 24 to 48 ms | HotSpot uses the AES-GCM intrinsics only in hot methods. A warm-up with 20,000 messages of 256 bytes did not help. |

The lag at that load has not been timed since; at 3,000 writes/s it was 2.2 s even before. Nor has the main job been run with an archive.

## Rules and constants at commit 76fbdddb

`archive status` shows the range up to the last archived entry; while an idle group runs, any later time can be restored too.
The primary uploads the log every 2 s. A replica uploads the base backups at the pace of the disk scheduler, and only
the table files that its previous backup lacks. In a group of one node, that node does.

primary's clock, and `--until latest` all that the archive has. A time needs an offset, such as `Z`, `UTC` or `+0100`. `--table` is the name that the table had at that point. The database of `--as` must exist.
A point at which an import had written only a part of the table or of a transaction is refused.

The new table has the indexes, `CHECK` constraints and `AUTO_INCREMENT` counter of that point. A constraint whose name is in use gets another.
**It has no foreign keys, and a name that one refers to is refused.** The command names each constraint that it has renamed or left out.

| Situation | Effect |
|---|---|
| The archive is unreachable | Writes continue. `quorate status --problems` and `quorate_archive_errors` report it, and `quorate_archive_lag_seconds` rises. The nodes keep the log within the budget of the binary log, and the primary catches up later. A replica uploads what the primary's log lacks. |
| The outage outlasts that budget on every reachable node | The archive has a gap, and a new base backup follows at once. `archive status` lists the times that can be restored. |
| The point is in a gap, or outside the archive | Exit code 3, with the times that can be restored |
| An object is damaged or missing | Exit code 1 with its name, and nothing is restored. An earlier base backup replaces a damaged one if the log continues it. Delete a damaged object under `files/`, or later backups may share it. |
| A node's disk is almost full | It abandons its base backup, and another replica takes over. |
