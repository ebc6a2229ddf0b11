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
paused, throttled, blocked or resumed then sets the ratio of work to elapsed time, until the process ends.

## Check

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
