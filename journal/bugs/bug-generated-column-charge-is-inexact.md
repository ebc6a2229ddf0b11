# A write is charged too much or too little for a build's generated column

**Found** by a model that tested [the fix that introduced the charge](bug-generated-columns-fill-every-disk.md). Partly fixed.

**Symptom.** A ready build added four `TEXT AS (LEFT(name, n))` columns. An `UPDATE` of 100,000 short rows got error 1021, because it was charged 2.5 GB; the whole data directory later had 49 MiB.
Conversely, a value that exceeds its operands by over 3,072 bytes is charged too little, so admitted writes can pass the reserve.

**Cause.** Admission cannot evaluate expressions, because it may run on an event loop. It charged each string its operands plus 3,072 bytes, or plus its declared length.

**Fix.** `ResultLengthEstimator` derives the length from the syntax and the row's string and integer operands. It has rules for substrings, trimming, case conversion, `REVERSE`, `CONCAT`,
`IFNULL`, `COALESCE`, `CONCAT_WS`, `HEX`, `TO_BASE64`, digests, and `REPEAT` with a literal count. For `CHAR`, `BINARY` and `JSON` columns it only raises the charge. No format changes; the processor time was not measured.

**Open.** Any other expression, such as `REPLACE`, `->>` or `REPEAT` with a computed count, keeps the former charge and both errors. More rules would cover some.
A length that depends on the operands' contents needs an evaluation, which [once held an event loop for 28 s](bug-index-entries-fill-every-disk.md).
Rules for `SPACE`, `LPAD`, `RPAD` and counts from integer columns were written and dropped. The estimate encodes a placeholder of the derived length, so an `INSERT` of 60 rows
with `SPACE(n)` and n = 16,000,000 held an event loop for 2.5 s instead of 0.04 s. From reading, `REPEAT` with a literal count of that size has the same cost.
The rules also ignore that a change of case or character set can add bytes. Sizes measured by the build were not tried; they do not bound new rows.

**Tests.** `WriteSizeEstimatorTest.chargesABuildForTheValuesThatItAdds`. `chargesABuildForAnExpressionWithoutALengthRule` is the expected failure of both errors.
