# A locked row stalled the numbering for a new AUTO_INCREMENT column

**Found by** a model that reviewed the history.

**Symptom.** One idle transaction with a row or range lock kept the migration queued until `wait_timeout`.

**Cause.** The numbering skips a locked row and visited it again without a limit. Holding the table's writes was not sufficient: an aborted transaction kept its locks until
its session ran again.

**Fix.** After 30 s in which locks have blocked every batch, `RowNumbering` holds the other writers for at most 400 ms, which aborts the open ones. Each of their sessions
rolls back on its own event loop, at once or after its running statement, and gets error 1213 at its next use of a table. The batch is submitted before the hold ends, so
a row that clients lock in turns gets its number too. A session whose statement is still running 5 s later is closed.

**Cost.** Those transactions fail earlier than at the cut-over, and so does a write statement that runs for over 30 s. `LOCK TABLES` still delays the numbering, as it does a cut-over.

**Test.** `CutOverTest.numbersARowThatAnAbortedTransactionKeepsLocked` was the expected failure; it now repeats the batch with a stall timeout of zero. The next two tests
cover range locks, savepoints and running statements, and `RowNumberingIT.abortsAnIdleTransactionThatKeepsARowLocked` real processes.
