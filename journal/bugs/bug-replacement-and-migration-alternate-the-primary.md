# A replacement and a migration moved the primary back and forth

**Found by** the simulator (seed 13933), and then hidden by a random retry interval. A review of loosened tests listed it.

**Symptom.** With the fixed interval of 100 ms, and a replacement, migrations and failing builds in every run, 10 of 50,000 seeds never ended their
replacement. One reached epoch 600 in 30 s.

**Cause.** The replacement moved the primary to a node whose build had failed. The migration moved it back to the ready old node before the removal arrived.

**Fix.** A migration starts no switchover in its first 2 s on a primary, which leaves time for the removal. It costs a migration at most those 2 s.

The same runs then showed a second cycle (1 of 50,000). The migration chose the same target in every epoch, and that node's fsyncs were too slow to win its promotion.
The choice among equal targets now varies.

**Tests.** `MigrationControllerTest.keepsANewPrimaryWithAFailedBuildForTwoSeconds` and `CutOverDeciderTest.variesTheFirstTargetOfASwitchoverBetweenEpochs`.
`NodeReplacement` retries every 100 ms again.

Three seeds in 200,000 runs, 78809 among them, reported a request without a reply on a deposed primary. Each time the simulated node had installed a snapshot while its apply was paused, which
a real node cannot do: one thread does both. That was read from the traces, and the model was not changed.

The unit tests of this fix were seen to fail with it disabled.
