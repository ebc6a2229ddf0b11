# A row without space for its number stalled the numbering

A model that tested migrations suspected this from the code. The number adds bytes to a row, so a row at the size limit fails with error 1118,
and a large one can exceed the transaction limit of a small node (1197). The driver repeated the batch without end.

The migration now rolls back with that error. Error 1197 must occur 300 times without a successful batch, which takes at least 30 s, because
other transactions can use up the shared memory for a while. A retry keeps the numbers that were given.

`MigrationStartTest.reportsARowThatHasNoSpaceForItsNumber` shows that the batch fails with 1118 and that the error is reported as permanent; it failed without the fix.
The rollback itself and the case of 1197 have no test. `TestLog.replaceTable` became public for that test.
