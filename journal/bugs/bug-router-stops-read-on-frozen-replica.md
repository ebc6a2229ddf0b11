# A router gave up an ordinary read after one replica died and another froze

`RouterFailoverIT.neverReadsOlderDataOrLayoutWhileReplicasFail` found it, once, on a loaded machine: the read got error 1317. It had moved from the killed replica to the second one,
which was paused while the read computed, and so met the [limit for fatal requests](bug-router-repeats-node-killing-request.md).

That limit now applies only if the node died during the computation, because a read on a frozen replica is promised a retry. A request that freezes its nodes is stopped at three, as in 6b45cd6.

`ReplayLimitTest.allowsRequestThatWasComputingOnFrozenNode` failed without the fix. The integration test is unchanged.
