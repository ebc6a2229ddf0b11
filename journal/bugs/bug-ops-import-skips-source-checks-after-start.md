# An import did not check its source after the start

Found by a model that tested the operator's tools. After a failover to a server with `binlog-do-db=other`, `start` and
`complete` succeeded without that server's writes.

Settings, privileges and binary log filters were checked only by the first `start`. A filtered write has no GTID, so
nothing else noticed it.

A repeated `start`, every new run and `complete` now check them. Writes can be omitted before the operator corrects the
setting, so a `start` after a failure or with another source also compares every row again. That comparison is the cost.

A filter that is set and removed between two connections of the import stays invisible, like `sql_log_bin=0`; only
`import verify` finds its writes.

Test: `ImportFailureIT.checksSettingsOfSourceAfterStartAndVerifiesAgain`. `completionComparesRowThatChangedSinceVerification`
reconnected by `start`, whose full comparison would now hide a fault in the comparison of changed rows. It locks the account instead.
The new test fails without the fix.
