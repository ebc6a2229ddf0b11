# A new AUTO_INCREMENT column got the numbers of a failed statement, or duplicates

A model that tested migrations let `ADD id TINYINT AUTO_INCREMENT` fail on 200 rows, and deleted all but three. The next statement
numbered them 198 to 200, whatever its `AUTO_INCREMENT` option. A start just below 2^64 put the maximum twice into a unique key.

The planner kept any row number column that it found, and the counter saturates although the build takes its numbers as distinct.

The column's comment now names its migration. A retry or a new primary keeps it, and another migration replaces it and resets the counter. A
numbering that an earlier release began therefore starts again. A row that has the saturated number does not fit, with error 1467.

`ConversionVersionTest.rejectsARowThatWasNumberedByAnExhaustedCounter` failed without the fix.
`RowNumberingIT.numbersRowsAgainAfterAnotherMigrationHasFailed` follows the reported steps, and failed too.
