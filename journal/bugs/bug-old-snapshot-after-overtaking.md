# A snapshot from an overtaken build read NULL in a `NOT NULL` column

**Found by** a model that tested migrations: `migration/old-snapshot-after-overtaking`.

**Symptom.** A transaction read a NULL in a column that had overtaken a build. After a later validation forbade NULL, its `IS NULL` query returned no row, against P3.

**Cause.** `ReadView.hasValidRows` compared the later definition with the build's target, which lacks the overtaking columns. It took them for columns that were added after the
snapshot, and checked only their initial values.

**Fix.** The comparison adds those columns as the snapshot's own catalog defines them. The tester's lead was right too: a cancelled validation's target can have a column id
that a later column reuses. Such a target now counts only if the two columns have the same initial value, which is what its rows hold.

**Tests.** The four cases of `MigrationChangeIT.abortsASnapshotWithAValueOfAnOvertakingColumnThatALaterValidationForbids`, and
`ValidationTest.doesNotTrustACancelledValidationForAColumnThatReusesItsColumnId`. All failed without the fix.
