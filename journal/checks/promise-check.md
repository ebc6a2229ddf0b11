# The independent promise check

A model that wrote no server code listed the promises in [docs/reference/guarantees.md](../../docs/reference/guarantees.md), recorded what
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
acknowledged writes and 158 migrations, and was valid. Its rounds slowed from about 10 s to 25 s; [soak-slowdown.md](../soak-slowdown.md) has the causes.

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

## The check for the second release

A model that wrote none of the code repeated the check on one shared, often overloaded machine. These are all its runs. **None violated a promise**,
no node crashed, and none was quarantined. The next section covers the commits after caaaeb3.

`bench faults` checked P1 to P5, write outcomes, both read guarantees and atomicity:

| Commit | Seed | Memory profile, rows | Seconds | Faults | Around a cut-over | Acknowledged writes | Median writes/s | Completed migrations |
|---|---|---|---|---|---|---|---|---|
| e7be2db | 805381321 | standard, 20,000 | 487 | 34 | 20 | 85,627 | 167 | 45 |
| e7be2db | 40032791 | small, 400,000 | 485 | 16 | 10 | 217,366 | 498 | 26 |
| 55d8303 | 27033259 | standard, 100,000 | 207 | 18, of six disk and restart kinds | 2 | 73,939 | 411 | 28 |
| 3a6b4e9 | 529400665 | standard, 60,000 | 214 | 30 | 10 | 230,153 | 998 | 39 |
| 97c8a93 | 786931577 | standard, 300,000 | 260 | 24 | 6 | 511,296 | 2,314 | 30 |
| 97c8a93 | 166521901 | small, 20,000 | 130 | 34 | 22 | 80,375 | 788 | 44 |
| caaaeb3 | 115979743 | standard, 300,000 | 319 | 34 | 12 | 1,192,833 | 4,415 | 46 |
| caaaeb3 | 676225254 | small, 20,000 | 316 | 68 | 36 | 496,483 | 1,865 | 86 |

A PyMySQL client, not in the repository, ran 47 sessions through a router during migrations of its tables. It checked:

- `SELECT SUM ... FOR UPDATE` and then `INSERT` never overdraws; `INSERT ... SELECT` and then `DELETE` archives each row once, in its last version.
- Named locks exclude, and variables, insert ids, row counts, warnings and `SET TRANSACTION` survive a move.
- Updates of 8,192 or 32,768 rows are atomic on replicas, and reads never go back.
- A table of 262,144 rows equals its model, and a restored backup has every earlier acknowledged insert of the three token tables.
- `group check` finds nothing during the faults, and is `consistent` after them.

Its faults were kills of one, two or five nodes, with and without the witness, `SIGTERM`, pauses of nodes and the router, switchovers, an empty disk and,
from 3a6b4e9, an old copy of `tables/`.

| Commit | Seed | Memory profile | Seconds of load | Faults | Acknowledged writes | Mean writes/s | Migrations | Backups (restored) |
|---|---|---|---|---|---|---|---|---|
| e7be2db | 151597547 | standard | 137 | 11 | 30,870 | 225 | 117 | 2 (2) |
| e7be2db | 803106229 | small | 277 | 28 | 77,513 | 279 | 225 | 6 (4) |
| 3a6b4e9 | 752713209 | small | 176 | 20 | 54,301 | 308 | 216 | 4 (3) |
| 97c8a93 | 778922959 | small, shared keyspaces | 177 | 20 | 65,336 | 369 | 207 | 4 (3) |
| caaaeb3 | 148155587 | small, shared keyspaces | 248 | 27 | 74,221 | 299 | 286 | 6 (3) |
| caaaeb3 | 146002628 | standard | 217 | 24 | 62,582 | 288 | 306 | 7 (3) |

Two more backups were refused, correctly, while all nodes were down. As a control (55d8303, seed 584453204), the client ran with `READ COMMITTED`, a lock
name for each session and a wrong backup time: its overdraft, archive, lock, snapshot and backup checks all failed. Without faults, three rewrites
under writes left equal rows and indexes on two nodes of 3a6b4e9, one of them the primary, and three of 0.1.0.

**The logs showed one bug.** With seed 805381321, a node that restarted on old tables resumed a build without its manifest. Verification found 44 extra
index entries and the node rebuilt, so the history was valid. The build's author then reproduced a worse case: old tables beside a newer manifest became ready
without some rows. f320780 fixes both. Since then, builds were discarded at a start only after old tables were restored, and no verification failed.
`bench faults` does not fail on a discarded build, so read its logs. They also have harmless stack traces of check requests and keyspace maintenance that race with a close.

These runs include no power loss, full disk, server-side prepared statement or statement near its memory limit. The background check pauses during builds,
so most comparisons were those of `group check` and backups.

## The last check for the second release

Another model that had written none of the code checked up to d41fc5f. **No recorded history violated a promise.**

Its JDBC client, not in the repository, ran directly and through a router. An offline checker compared every result of a session with a sequential model
of that session's rows and unique values. It also checked linearizable and monotonic reads, layouts, balances against a ledger without a primary key,
range locks, and at the end every row of every node. Migrations ran throughout: they replaced and dropped primary keys, and changed indexes,
`CHECK` constraints and generated columns. The scheduled faults were kills, shutdowns, pauses, switchovers and no space for builds; the first two runs also had
empty disks. A node that began to stage writes was often killed or offered the primary role. Each power loss hit all five nodes, which also lost their witnesses.

| Commit | Seed | Machines, rows | Scheduled faults | Other faults | Starts of staging | Acknowledged writes | Writes/s: median, highest | Migrations |
|---|---|---|---|---|---|---|---|---|
| 3b8312a | 3015630619 | 5, 400,000 | 30 | A power loss | 31 | 726,287 | 2,220, 8,075 | 94 |
| 24ffbcc, patched to always build with direct I/O | 918273645 | 5, 1 million | 50 | A power loss; a disk at 150 IOPS | 54 | 1,985,591 | 3,178, 10,397 | 149 |
| e52edbc, small profile | 4409187 | 1, 100,000 | 20 | | 28 | 112,169 | 318, 1,889 | 135 |
| d41fc5f, 15 minutes | 14907117541 | 5, 1 million | 52 | 3 power losses; 6 partitions, 2 of them one-way and 2 without a majority | 31 | 9,581,996 | 11,726, 23,849 | 470 |

`group check` was `consistent` after three runs, the last with `--sample-indexes`; after the second it reached its timeout of 90 s without a finding. Of 20 backups during
the faults, 18 were created and verified, one timed out, and one was refused because its check confirmed no node. None was restored.

The harness was wrong twice. It lacked TCP keepalive, so after the first power loss its half-open connections had to be closed by hand. And in the second run it
reported error 1021 for a migration, which is the documented answer while three nodes have no space.

The checker detected all 14 violations that were seeded into the first history. Without `FOR UPDATE` (24ffbcc, seed 7712340), its balance and range lock checks failed.

A second script left a node out of a cut-over, and then ran writes, further DDL, restarts and attempts to back that node up: 60 rounds on 3b8312a, 80 on 24ffbcc
and 50 on d41fc5f. All nodes were equal after each. The only newer state that a left-out node showed was the `AUTO_INCREMENT` counter in `SHOW CREATE TABLE`.

| Commit | `bench faults`, all valid | Faults | Acknowledged writes | Completed migrations |
|---|---|---|---|---|
| 3b8312a | Seed 2124619162, only `leave_out_replica` | 40 | 1,861,749 | 53 |
| 3b8312a | Seed 2080996258 | 100 | 2,696,258 | 132 |
| d41fc5f | Seed 1216945654 | 35 | 929,397 | 44 |
| d41fc5f | Seed 1708265151, small profile | 70 | 212,263 | 92 |

**Reading the code found one wrong answer**, which the same model fixed in dac79ff. After a promotion, a table without a primary key could give a new row the id of its
deleted last row. The inserting transaction then missed the deleted row in its snapshot.

## The checks for 0.2.0

Four models that wrote no fix recorded clients on a shared machine. The checkers of the first two detected all 6 and all 14 corruptions that they seeded in a record.

| Commit | Operations | Fault rounds | Result |
|---|---|---|---|
| 68b6752 | 1,074,463 | 62 | [Two reads got an error](../bugs/bug-table-lock-fails-replica-reads.md) |
| 46ebdaf | 379,800 | 19 | [One wrong error code](../bugs/bug-replica-write-lock-error-code.md), and two [slow catch-ups](leads-recovery-and-core.md) |
| 445575f | 307,189 | 15 kinds | The same error code |
| 68e76fc | 288,910 | 18 | No violation |
| 08203de | 886,000 | 51 | [Refused reads after a switchover](../bugs/bug-former-primary-refuses-routed-reads.md) |

None found a lost write or a wrong row. They covered P1 to P5 and parts of the other promises on replication, reads, migrations, SQL and routers. Only the last had lost unsynced writes, several routers and a restore. None covered clocks,
time and rate bounds, imports, security or upgrades.

## Not checked

- No run with faults sustained the peak of 30,000 writes/s.
- `group recover`, `node replace`, certificate rotation, input limits and the disk space rules have only their own tests.
