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

These tables are too small for the direct file reader and checkpoint verification, so 58d2fad also ran the main job's
faults 15 times on 600,000 rows. No correctness check failed; two runs ended before the primary was killed.

## Five machines

| Commit | Faults | Recorded | Result |
|---|---|---|---|
| 62482d0 | 13: power loss of one node, of a zone and of all five, with and without the witness; zones cut off and paused; disks at 20 IOPS; a replaced machine | 282,591 acknowledged writes, 279 migrations | Valid |
| dba38ac, then 1dd1683 as nodes restarted | 23 minutes of power losses, partitions, packet loss and a disk at 10 IOPS | 502,656 acknowledged writes, 750 migrations | Valid |
| 58d2fad | Power loss of each node, and twice of all five in quick succession, once with the witnesses | 32 rewrites of 1 million rows at 3,000 writes/s; every row compared | Valid |

## Promises of the other documents

A PyMySQL script, not in the repository, ran transfers through a router while nodes were killed, paused and switched over
and `ALTER TABLE` kept replacing primary keys, collations and unique indexes. Its transactions used locking reads,
savepoints, two tables and swapped unique values. It checked that the client's only errors were retryable (it saw only
1213), each commit took effect exactly once, totals held through three indexes on every node, reads never went back, and
no `AUTO_INCREMENT` value was reused. Four runs, the last on 58d2fad: 211 faults, 2,327 migrations, 102,053 commits, no
violation.

On 9d548f3, seed 80640001 ran each of the 27 faults once (63,007 acknowledged writes) and was valid.

## Not checked

- No single run with faults lasted 30 minutes, and none was at peak load: they offered at most about 3,000 writes/s.
- Backups, node replacement, accounts and rollouts have only their own tests.

## Observed and left

- A node with an empty disk replays every migration in the retained log instead of installing a snapshot. It took about
  two minutes for 279 small ones.
- On 58d2fad, one node logged a caught exception when it resumed compactions of a keyspace that had been dropped.
