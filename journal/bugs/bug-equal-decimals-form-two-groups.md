# 2 and 2.00 formed two groups

**Found by** the model that fixed the derived tables, with a tester's generator of random queries.

**Symptom.** `GROUP BY IF(c, amount, 2)` and `SUM(DISTINCT CASE ...)` counted the integer 2 and the `DECIMAL` 2.00 separately.

**Cause.** The key was the value as it is shown, and `IF` and `CASE` show each alternative with its own scale.

**Fix.** The keys of `GROUP BY` and of `DISTINCT` in an aggregate have the declared scale, as those of `SELECT DISTINCT` already did.

**Test.** `decimal-keys.sql` in `RecordedStatementTest`.
