# A build was estimated from its first rows, and then waited for space

**Found** by a model that tested the core.

**Symptom.** The oldest 100 of 250,000 rows had NULL in a column. Its index was estimated at 4 MiB and admitted, took 180 MiB, and stayed paused for low disk space on every node.

**Cause.** `SpaceEstimator` converted only the 64 lowest keys.

**Fix.** `RowSample` divides the table into about 16 ranges of equal size, and weights the rows from each by the range's estimated row count.
A build that runs out of space for another reason still pauses, as documented, until space is freed or it is cancelled.

**Cost.** An estimate makes a few hundred seeks.

**Test.** `BuildEstimateTest.estimatesAnIndexOnUnevenlyDistributedValues`.
