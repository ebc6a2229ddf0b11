# A build that ended before its first attempt left empty keyspaces

`StoredMigrationsTest.cutsOverAnOutdatedPlanOnlyAfterItsReplacement` timed out once while it waited for the build's space. The build thread
creates the keyspaces and then asks the apply thread to start the attempt. If the build ended in between, there was no attempt whose keyspaces
the cleanup could drop, and they stayed until the next start. The test passed only if it looked before they were created.

The builder now keeps those keyspaces until the attempt has started, and the cleanup drops them.
`StoredMigrationsTest.dropsTheKeyspacesOfABuildThatEndsBeforeItsFirstAttempt` forces that order.
