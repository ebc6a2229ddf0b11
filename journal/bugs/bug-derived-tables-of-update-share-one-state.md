# The derived tables of an UPDATE shared one state

**Found by** a model that tested the [fix for `WITH`](bug-update-reads-own-changes-through-with.md), which caused it. Release 0.3.0 did not have it.

**Symptom.** Two derived tables of the target that were first needed for different rows both showed the old rows. MySQL shows the second the earlier changes. So it does for a correlated
derived table, and after a subquery of another table or a derived table in `WHERE`.

**Cause.** `UpdatePlan` deferred its writes as soon as any subquery had run.

**Fix.** Each subquery with a derived table records its run in a slot. `WriteDeferral` defers the writes once all derived tables of the target are open.

**Tests.** The statements on `s` in `derived-values.sql`.

**Second fix.** Writes are either deferred or not, so a statement could not keep the old state for one table and show a newer one to another. A derived table that was first needed between two references to a `WITH` query
showed the old rows, and one whose subquery had run without reading it showed newer ones: 181 of 600 random statements with several such tables differed from MySQL. Now the writes are deferred only once all are open.
Until then, an open table that can still read is materialized before the next write. None of 1,200 statements differed.

**Cost.** Only such a statement holds those rows in memory, once for each reference to a `WITH` query.

The expected failure `showsChangesToDerivedTableBetweenReferencesToWithQuery` is now a case of `derived-values.sql`.

**Third fix.** A model that tested the fixes (`update-freezes-unread-derived-table`) found that MySQL materializes the inner table of a join only when the join first reaches it. Both earlier fixes counted it as open
once its subquery had run, so 73 of 700 random statements were right in 0.3.0 and now wrong. An inner table is now open once it has been read, and all 700 agree with MySQL. A join that MySQL orders differently can still differ.
The tests are the statements with `edges` in `derived-values.sql`.
