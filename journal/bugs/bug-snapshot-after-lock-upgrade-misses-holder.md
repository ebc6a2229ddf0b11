# A snapshot after the upgrade of a lock misses the holder's commit

Fixed. A model that tested the fixes of [statement waits](../statement-waits.md) found it: `snapshot-after-lock-upgrade-misses-holder`.

Two transactions each inserted an item of one order. One then set the order's total from a subquery, waited for the other, and stored a sum without the other's item.

**Cause.** `ReadValidator` waited for earlier holders only after a new lock. The foreign key's check had already taken a shared one, whose upgrade did not count.

**Fix.** An upgrade counts as an acquisition, also for the validation of a cached subquery.

**Test.** `StatementWaitTest.seesCommitOfHolderOfUpgradedLock`.
