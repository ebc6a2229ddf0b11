# One failed build and two absent nodes discarded the whole copy

A model that reviewed the history noticed that a build which had failed twice, perhaps hours earlier, was never tried again. If two
other nodes then became unreachable, the migration rolled back and discarded the builds that were ready.

The primary now appends one `COMPLETE` control when that wait begins. It changes no state, and a node repeats a failed build at each control that allows the
cut-over, so no format changed. The migration rolls back only if the build fails again. Asking at the end of the wait was tried first: that added 7 s
for each primary, and simulator seed 2300 timed out.

`MigrationControllerTest.retriesFailedBuildsOnceBeforeItDiscardsTheOthers` failed without the fix.
`ShadowBuilderTest.repeatsAFailedBuildOnRequest` tests the node's part. `SimulatedMigrationDriver` lets the repeated build fail again.
