# A migration never ended if the primary's build had failed and a row did not fit

**Found by** a model that tested the core.

**Symptom.** The primary was `failed`, four replicas were `blocked`, and the migration stayed `running`.

**Cause.** Only the primary's build confirms a conflict, and only a ready majority replaced a primary.

**Fix.** Blocked voters count toward the replacement of a primary that is neither ready nor blocked, with the same timers. So a stalled primary is replaced too. They never count toward a cut-over.

**Test.** `CutOverDeciderTest.replacesPrimaryThatCannotConfirmConflictsOfMajority`, which fails without the fix.
