# A row without space for its number gave a misleading error

A model that tested migrations found it.

A client's row that has no space for its hidden number is [stored without one](bug-rollback-keeps-row-number-column.md). If the numbering had passed that row, the
build of `ADD id ... AUTO_INCREMENT` failed with error 1235 and told the user to fill `id`, which did not exist yet. `RowConverter` took the missing number for a
NULL in an existing column. If the numbering reached the row, the error was 1118, but did not name the row.

Both now give error 1118 with the row's primary key. The same rows fail as before, so no group version is needed.

`ConversionVersionTest.rejectsARowThatWasStoredWithoutItsNumber`, which shares its setup with an existing test, and a new assertion in
`MigrationStartTest.reportsARowThatHasNoSpaceForItsNumber` failed without the fix.
