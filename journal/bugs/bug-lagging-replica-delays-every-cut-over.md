# A lagging replica with a ready build delayed every later cut-over

**Found** by a model that tested [the grace period for a node that catches up](bug-node-stays-behind-successive-migrations.md), which introduced it.

**Symptom.** After `fault delay-apply` on a replica with a ready build, each later migration took over 2 s instead of 0.2 s.

**Cause.** A ready build of an ended migration counted as catching up, although its node only waits for apply and gains nothing from a grace period.

**Fix.** `Report.isCatchingUpWith` ignores ready builds. The tester's migrations take 0.15 to 0.38 s, and a replica that missed 60 of them still caught up while more followed.
A delay of the start has since replaced that grace period.

**Test.** The `READY` case of `MigrationMessageTest.countsOnlyAWorkingBuildOfAnEndedMigrationAsCatchingUp` failed without the fix.
