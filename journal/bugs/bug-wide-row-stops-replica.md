# A row above half of an InnoDB page stops a replica

**Found by** a model that read earlier reports (`reports/wide-row-stops-replica`). **Open.**

**Symptom.** The group accepts 60 `VARCHAR(60)` columns full of 3-byte characters, or 40 latin1 `CHAR(255)` columns. A replica stops with error 1118.

**Cause.** InnoDB keeps at most 8,126 bytes of a row in a page of 16 KiB, and never moves short columns out of it.

**Why it stays.** No event makes MySQL store such a row in the same columns. Refusing it would break groups that have such rows and no replica. The manual states the limit.

**Test.** `DerivedStatementIT.replicatesRowAboveHalfOfAnInnodbPage`, an expected failure.
