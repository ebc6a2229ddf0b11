# Inserts during a build with generated columns filled every disk

**Found** by a model that tested the core.

**Symptom.** A ready migration added eight indexed `SHA2` columns to a narrow table. Sixty concurrent inserts of 5,000 rows took all of 700 MiB, and the group stopped.

**Cause.** If the target had any expression, [admission](bug-index-entries-fill-every-disk.md) charged each built index only the length of the source row.

**Fix.** Admission converts the row as for any build, but `PlaceholderEvaluator` replaces the expressions. It gives each computed column a value of its declared size.
A string gets at most 3,072 bytes more than the operands, because the declared size of a `JSON` or `LONGTEXT` column would refuse every write.

**Cost.** Near a full disk, a write can be refused although its generated values are short. The primary converts the rows and encodes their keys once more; not measured.

**Limit.** That charge can be too high or too low, which is [partly fixed](bug-generated-column-charge-is-inexact.md).

**Test.** `WriteSizeEstimatorTest.chargesABuildForTheValuesThatItAdds` compares the charge with the real conversion.
