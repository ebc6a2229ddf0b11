# An unfinished import showed a part of a large transaction

The import's documentation stated the limit, and a model wrote the test.

`BinlogDecoder` splits a source transaction into parts of about 1 MiB, and each can commit in its own log entry. A query on the group could see
some rows of the transaction without the others, and did so indefinitely if a later part stopped the import: 396 of 401 rows in the test.

A log entry holds at most 64 MiB and a source transaction has no limit, so the parts stay. The import's progress commits with the rows and lists
the unfinished transactions. A read of that database now looks the progress up in its own view, on any node. Without a snapshot it waits, as for a row
lock, until a view has only whole transactions. With a snapshot that has a part, it gets error 1213. Other reads compare two numbers. No format changed.

The cost is availability. A trial query waits while a large transaction is applied, and gets error 1205 after `innodb_lock_wait_timeout` if the import has
stopped within one. Staging the parts would let it read the earlier state instead, but needs a new kind of entry that applies without a size limit.
Before `verifying` the tables are incomplete anyway, and reads do not wait.

`ImportFailureIT.showsNoPartOfLargeTransaction` was an expected failure that asserted a count of 0; it now asserts that the query gets no count.
`showsLargeTransactionsWhole` reads during three transactions of 10 MB.
