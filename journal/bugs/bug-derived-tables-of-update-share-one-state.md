# The derived tables of an UPDATE shared one state

**Found by** a model that tested the [fix for `WITH`](bug-update-reads-own-changes-through-with.md), which caused it. Release 0.3.0 did not have it.

**Symptom.** Two derived tables of the target that were first needed for different rows both showed the old rows. MySQL shows the second the earlier changes. So it does for a correlated
derived table, and after a subquery of another table or a derived table in `WHERE`.

**Cause.** `UpdatePlan` deferred its writes as soon as any subquery had run.

**Fix.** Each subquery with a derived table records its run in a slot. `WriteDeferral` defers the writes once all derived tables of the target are open, or once a `WITH` query with another reference is.

**Tests.** The statements on `s` in `derived-values.sql`.

**Open.** Writes are either deferred or not, so a statement cannot keep the old state for one table and show a newer one to another. A derived table that is first needed between two references to a `WITH` query
shows the old rows (`OpenSqlDifferenceTest.showsChangesToDerivedTableBetweenReferencesToWithQuery`, an expected failure). By reading, the reverse holds for a derived table whose subquery has run without
reading it while another is not yet open. Materializing each at its opening would be exact, but holds in memory what is now streamed; it was not tried.
