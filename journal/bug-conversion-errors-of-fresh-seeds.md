# Two statements fail differently than in MySQL

**Found by** a model that tested 40 differential seeds from 1,400,000. **Open, without a test.**

**Symptom.** `UPDATE g x SET x.n = d, s = DEFAULT` of `StatementDifferentialIT` succeeded, and got 1264 in MySQL. A new `CHECK` with an invalid constant cast in an `IN` list got 3819 instead of 1292 (seed 1400038).

**Cause.** Not examined. The first is compared by acceptance only, so the rows may have differed already.

**Untried fix.** None yet.
