# An overtaking statement gave a replica a rounded FLOAT

**Found by** a model that tested clients and connectors (`overtaking-rounds-float-default-for-replica`).

**Symptom.** A rewrite added `FLOAT DEFAULT 99999.99`, and `ADD note INT` overtook it. The group's rows had 99999.99, and a replica's 100000.

**Cause.** Each `ALTER TABLE` rounds `FLOAT` defaults to six digits, as in MySQL. The overtaking one did so in the running migration's target, but the rows keep the initial value. A replica fills them from the default.

**Fix.** `Overtaking` keeps the columns that the migration adds as they are. The statement cannot name them, because it must also suit the source. The primary logs the layout, so no group version is needed.

**Test.** `OvertakingTest.keepsExactDefaultOfColumnThatTheMigrationAdds`.
