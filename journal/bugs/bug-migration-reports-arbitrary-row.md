# A failed migration reported an arbitrary row

The differential tests found this in seeds 1,200,000 to 1,200,039. If one value was too long for a new type and a later one was outside its character set,
MySQL gave error 1406 for the first, and Quorate often 1366 for the second.

**Cause.** `ConflictSet` rotates its conflicts at each check, so that all are checked in turn. The rollback named whichever was in front.

**Fix.** A request for one conflict returns the first that the build found and that still holds. The cost is a second set of at most `maxConflicts` references.

**Limit.** MySQL can still report another of several errors, as the manual says. A build reads a large table in parallel, and finds duplicates only after sorting,
so a value out of range precedes a duplicate in an earlier row.

**Test.** `ShadowBuilderTest.reportsFirstRowThatDoesNotFitAtEveryCheck`.
