# The independent promise check

A model that wrote no server code listed the promises in [docs/guarantees.md](../docs/guarantees.md), recorded what
clients sent and received under faults, and checked the records. Each run had a new seed and virtual machines of its own.

## Five processes on one machine: `quorate bench faults`

| Commit | Runs | Faults | Around a cut-over | Result |
|---|---|---|---|---|
| 62482d0 | 6 | 312 | 235 | P5 failed in every run: `failover` reported success without a majority |
| e78c313 | 3 | 234 | 186 | Valid |
| dba38ac | 8 | 832 | 614 | Valid |
| 1dd1683 | 10 | 1,040 | 609 | Valid |
| 58d2fad | 4 | 338 | 233 | Valid; seeds 536481848, 809401483, 94724384 and 1625505615 |
| 961bd41 with the large-message fault added | 2 | 108 | 77 | Valid; seeds 80627011 and 80627012; shared machine |
| 07568f4 with the large-message fault added | 1 | 27 | 19 | Valid; seed 80627013; shared machine |
| The same two builds, only `drop_large_messages_from_primary` | 4 | 24 | 20 | Valid; seeds 7101 to 7104; shared machine |
| 28034dd | 1 | 27 | 19 | Valid; seed 1749911068 |
| dc7cba0 | 1 | 31 | 24 | Valid; seed 1232834016; 300,000 rows, 3,332,359 acknowledged writes at a median of 4,677/s |
| About ffbbc6b, patched to apply every batch in parallel | 1 | 62 | 29 | Valid; seed 2134614764; 1,541,924 acknowledged writes |
| ab9656d, consecutive runs for 30 minutes on each of two machines | 7 | 279 | 216 | Valid; seeds 241576289, 625168239, 1912823331, 608354026, 1109013602, 1510109571 and 808831138; 11,612,936 acknowledged writes |

The default table is too small for the direct file reader and checkpoint verification, so 58d2fad also ran the main job's
faults 15 times on 600,000 rows. No correctness check failed; two runs ended before the primary was killed.

## Five machines

| Commit | Faults | Recorded | Result |
|---|---|---|---|
| 62482d0 | 13: power loss of one node, of a zone and of all five, with and without the witness; zones cut off and paused; disks at 20 IOPS; a replaced machine | 282,591 acknowledged writes, 279 migrations | Valid |
| dba38ac, then 1dd1683 as nodes restarted | 23 minutes of power losses, partitions, packet loss and a disk at 10 IOPS | 502,656 acknowledged writes, 750 migrations | Valid |
| 58d2fad | Power loss of each node, and twice of all five in quick succession, once with the witnesses | 32 rewrites of 1 million rows at 3,000 writes/s; every row compared | Valid |
| About ac1fcb7 | 9: power loss of one node, of a zone and of all five, with and without the witness; a zone cut off; 20 IOPS; an empty disk | 840,224 acknowledged writes, 105 migrations | Valid; seed 207543301 |
| The same | 6, on 1 million rows | 2,256,995 acknowledged writes at a median of 8,513/s, 25 migrations | Valid; seed 991028492 |
| ab9656d | 7: power loss of one node, of a zone and of all five, with and without the witness; a zone cut off; 20 IOPS | 5,379,522 acknowledged writes at a median of 15,773/s, 114 migrations of 300,000 rows | Valid; seed 351895722 |
| ab9656d | 6: a replaced machine; power loss of a zone, and of all five with and without the witness; a zone paused; a zone at 20 IOPS | 8,602,830 acknowledged writes at a median of 18,949/s, 89 migrations of 1 million rows | Valid; seed 187496979 |

On the last five machines (8 cores each, and one client machine), the benchmark of 50,000 replica reads/s across a cut-over
ran three times. No read failed or was mixed, but **no run was valid**. The default 175 connections completed 89% of the load.
With 400 and 600 all of it completed, with a worst 10 s read p99 of 29 and 71 ms against the limit of 25.

## Promises of the other documents

A PyMySQL script, not in the repository, ran transfers through a router while nodes were killed, paused and switched over
and `ALTER TABLE` kept replacing primary keys, collations and unique indexes. Its transactions used locking reads,
savepoints, two tables and swapped unique values. It checked that the client's only errors were retryable (it saw only
1213), each commit took effect exactly once, totals held through three indexes on every node, reads never went back, and
no `AUTO_INCREMENT` value was reused. Four runs, the last on 58d2fad: 211 faults, 2,327 migrations, 102,053 commits, no
violation.

A second model wrote a JDBC client with the same checks, plus races for unique values, `LAST_INSERT_ID()` and the rollback
of a migration that meets duplicates. Seeds 501052479 and 949253501: 44 faults, 236 migrations, 57,450 transfers, no
violation. That model also fixed the bugs that it found, so it is not independent of those fixes. It found them by review,
in the simulator and on 2 cores; no recorded history showed one. On ab9656d, seed 642602054: 29 faults, 129 migrations,
63,118 transfers, no violation.

On 9d548f3, seed 80640001 ran each of the 27 faults once (63,007 acknowledged writes) and was valid.

## Continuous soak

On ab9656d, `bench faults` with seed 2093676614 ran 155 faults in 41 minutes, 115 of them around a cut-over, with 3,990,881
acknowledged writes and 158 migrations, and was valid. Its rounds slowed from about 10 s to 25 s; [soak-slowdown.md](soak-slowdown.md) has the causes.

## Property tests and 2 cores

On ab9656d, 242 runs of `ShadowBuilderPropertyTest` (first seeds 92000 and 93000) and 800 of `PowerLossTest` passed. The whole
suite ran on 2 cores at 28034dd (34 minutes, one failure) and cf00e34 (51 minutes, two failures), but not after their fixes.

## The check for the first release

Another model repeated the check. Of the server it changed only `SnapshotServer`, `FirstReadGate` and names in `replication` and `log`.

| Page | Promises | Checked by |
|---|---|---|
| guarantees | P1 to P5, write outcomes, linearizable and monotonic reads, atomic transactions | `bench faults` |
| migrations | Every method is online; `--id` is repeat-safe; controls survive a failover; `retry`; `revert` keeps later writes; queueing; a write that does not fit stands | `bench faults` |
| clients | Through a router: statements and DDL run exactly once; only documented errors; session state, insert ids and named locks are kept; the read address never goes back and refuses writes | A JDBC client, not in the repository |
| sql, migrations | Snapshots, locking reads, savepoints, unique keys, atomic renames; concurrent migrations; `AUTO_INCREMENT` never moves back | The same |
| recovery | A backup verifies, restores and covers every earlier acknowledged write; writes continue through `node remove` and `add` | The same |
| operations, security | Rollouts and their reverts survive a killed coordinator; `drain`; account changes survive a failover; a reader cannot write | The same |

| Commit | Run | Faults | Recorded | Result |
|---|---|---|---|---|
| About 7bed27a | `bench faults`, 33 minutes | 210 | 1,727,753 acknowledged writes, 311 migrations | Valid; seed 662443192 |
| 7bed27a | Five machines, both clients | 8 | 85,474 writes; 13,957 transfers | History valid. **Three sessions held one named lock** after a partition: the deposed primary granted it to its waiters. Fixed in 0b0667f. |
| About 22b88fc | `bench faults` without restarts | 500 | 522,696 writes, 754 migrations | Valid; seed 262527591 |
| About be3e4c7 | `bench faults`, 400,000 rows | 64 | 3,002,040 writes, 100 migrations | Valid; seed 84192673 |
| 6b05d7b | `bench faults`, 31 minutes | 208 | 1,192,565 writes at a median of 690/s, 314 migrations | Valid; seed 1877539561 |
| 6b05d7b | The JDBC client, two groups | 36 | 47,296 transfers, 1,323 migrations, 27 rollouts, 14 backups of which 3 were restored | No violation; seed 425752171 |
| 6b05d7b | Five machines: four partitions; power loss of all, and of one that also lost its witness | 6 | 204,194 writes, 65 migrations | Valid; seed 972186982. The JDBC client gave no verdict, because a late power loss hit its final reads. |
| 6b05d7b | Five machines, both clients: three partitions; power loss of all, which also lost their witnesses; an empty disk | 5 | 29,235 writes; 2,734 transfers | Valid; seeds 455775406 and 199067613 |
| 6b05d7b | Simulator | | 150,000 seeds from 5,000,000 and 200,000 from 6,000,000 | Pass |
| 6b05d7b | Property tests | | 240 runs from seed 810000 | No mismatch; two timeouts, see [test-change-review.md](test-change-review.md) |

The five machines had 2 cores each and were saturated at medians of 135 to 442 recorded writes/s. A third client wrote to each node
directly, and none acknowledged a write while it was cut off from a majority. Later commits change `DIV`, `IN`, a displayed
estimate and one JVM option of the small profile; these runs do not cover them. On 44681a8, which has them, `bench faults` with seed
895136624 was valid: 400 faults in 23 minutes, 1,421,795 acknowledged writes and 604 migrations.

The new checks failed as they should on four temporary defects: no uniqueness check in a build, no wait for a restarted replica's
backlog, reused column ids after a revert, and a lost initial value.

## Not checked

- No run with faults sustained the peak of 30,000 writes/s.
- `group recover`, `node replace`, certificate rotation, input limits and the disk space rules have only their own tests.
