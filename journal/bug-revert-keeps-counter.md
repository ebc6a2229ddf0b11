# A revert keeps the AUTO_INCREMENT counter of its migration

**Found by** a model that tested the operator's tools. **Open, without a test.**

**Symptom.** After the revert of `MODIFY id BIGINT AUTO_INCREMENT, AUTO_INCREMENT=5000000000`, an insert got error 1467.

**Cause.** From reading, `MigrationPlanner` plans no counter for an inverse.

**Untried fix.** Refuse the revert if the counter exceeds the restored column.
