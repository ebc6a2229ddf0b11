# A locked row stalls the numbering for a new AUTO_INCREMENT column

Open. A model that reviewed the history noted that the numbering skips a locked row and visits it again without a limit. One idle
transaction therefore keeps the migration queued until it ends, or until `wait_timeout`. Reads and writes continue, and no data is wrong.

A cut-over aborts such a transaction, so the plan was to hold the table's writes once the numbering has stalled. That is not sufficient: an aborted
transaction keeps its row locks until its session runs again, and a lock caches its row, so nobody else may write that row. A fix must roll the
transaction back on its session's thread, or close its connection.

Until then, `KILL` the connection. `CutOverTest.numbersARowThatAnAbortedTransactionKeepsLocked` is the expected failure.
