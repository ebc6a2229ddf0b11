# The time estimate of a dry run

## Problem

The dry run divided the bytes to build by a constant 20 MiB/s for each worker. On five idle 8-core VMs (AMD EPYC, six
workers each) with 3 million rows, it predicted 6.6 s for rewrites that took about 2.5 s, and 0.3 s for an index that
took 1.1 s.

## Options

| Option | Outcome |
|---|---|
| A multiple of the time of the dry run's own scan | Builds took 1.1 to 4.8 times as long as their scans, and a scan ends at the 20th conflict. Not built. |
| A trial build of a sample | Not built: flushes and compilation would dominate a small sample. |
| A model of the work, scaled by the node's last build | Chosen. |

The work of one worker is 8 ns for each source byte, 9 ns for each written byte and 1,200 ns for each sorted entry. The
terms were fitted roughly to `quorate bench changes` at 3 million rows. A build of at least 2 s of work that was never
paused, throttled, blocked or resumed then sets the ratio of work to elapsed time.

## First check, without load

At 20 million rows, which were not used for the fit:

| Change | Estimate, s | Actual, s |
|---|---|---|
| The first rewrite, before any measurement | 22.7 | 22.9 |
| Eight more rewrites | 13.1 to 22.6 | 18.7 to 23.0 |
| Replaced primary key | 36.7 | 57.9 |
| The index build directly after it | 16.5 | 6.6 |
| Three other index builds | 6.3 to 9.8 | 6.6 to 8.4 |

The model's error for one kind carries over to the next estimate. Load matters more: before any measurement, the
estimate was 17 s, with earlier terms, for a paced rewrite that took 127 s.

## Load and shared hosts

Five nodes and the load generator on one 8-core VM (AMD EPYC), with as many reads as writes; one run each:

```sh
quorate bench changes --rows 2000000 --no-verify --warm-up 8s --writes-per-second N --reads-per-second N \
    change_precision add_index replace_primary_key
```

The first estimate was 3 s at every rate, and the rewrite took 8.4, 15.5 and 18.5 s at 0, 2,000 and 5,000 writes/s. The
benchmark had also run its dry run before starting the load; it now runs it under the load.

| Option | Outcome |
|---|---|
| Scale the time of the dry run's scan, which is paced like a build | Builds took 4 to 27 times as long as their scans. A scan of a second or two mostly measures compilation, and it runs on one node only. Rejected. |
| Choose the ratio of work to time by the load | Chosen. The ratio was nearly the same for the three changes: 1.9 to 2.4 idle, 1.1 at 2,000 writes/s, and 0.75 to 0.9 at 5,000. |

`BuildSpeed` keeps the measured ratio for each write rate, and uses one within a factor of two of the current rate. Without
one, it assumes all workers below 100 writes/s, and otherwise the pacer's budget under load, but at most half of the
processors. A node on loopback counts a fifth of the host's processors.

## Check

Estimated / actual seconds in new runs of the same command. The first change has no measured ratio.

| Writes/s | Decimal scale | New index | Replaced primary key |
|---|---|---|---|
| 0 | 10.4 / 6.3 | 2.3 / 2.3 | 11.1 / 12.4 |
| 300 | 20.6 / 8.6 | 3.4 / 2.6 | 12.0 / 17.4 |
| 2,000 | 20.8 / 13.2 | 5.1 / 5.0 | 25.8 / 28.8 |
| 5,000 | 21.1 / 15.4 | 6.0 / 8.2 | 38.3 / 80.6 |

A first estimate is now 1.4 to 2.4 times the actual time, and a later one 0.5 to 1.3 times. The estimate knows nothing of a
slow disk, a load of reads alone, or other groups on the host until a build has been measured.

## Rules and constants at commit 76fbdddb

Run a dry run under the load that the migration will meet. It computes the time from the table's size and the indexes to
build, at the speed of the primary's last unthrottled build at a similar write rate. Until the process has run such a build,
it assumes all workers below 100 writes/s, and above that the 0.6 processors that pacing always leaves. The
[journal](dry-run-estimate.md#check) compares estimates with measured times.
