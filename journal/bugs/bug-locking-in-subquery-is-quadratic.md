# A write with IN (subquery) takes quadratic time

Fixed. A model that tested the fixes of [statement waits](../statement-waits.md) found it: `locking-in-subquery-is-quadratic`.

A `DELETE` of 30,000 rows with `IN (subquery)` took 33 s instead of 0.6 s, when the subquery's column had 1,000 NULLs. No release had this bug.

**Cause.** That fix made a locking subquery look up every value, and each lookup read all its duplicates and all NULLs.

**Fix.** A lookup ends at the first match, and only without one reads the first NULL. `MembershipLookup` also measures the work, and reads the whole subquery once if its predicate rejects many rows in each lookup.

**Test.** `StatementWaitTest.readsOneDuplicateOrNullForEachOuterRow`. One plan in `JoinPlanTest.choosesOrderAndIndexes` now has the two lookups in place of one range scan.
