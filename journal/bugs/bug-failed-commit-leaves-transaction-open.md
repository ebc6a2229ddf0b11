# Under overload, COMMIT and ROLLBACK failed and left the transaction open

A model that tested clients filled the queue of long statements. `COMMIT` and `ROLLBACK` of transactions with 3,000 inserts
got 1041, and the next `BEGIN` on each connection committed the rows.

A large transaction ends on a worker thread. `StatementRunner` refused that move like any other, and replied without ending
the transaction. `KILL QUERY` while the statement waited had the same effect.

A statement that ends a transaction with row locks, explicitly or implicitly, is no longer refused for overload; it waits
its turn. `KILL QUERY` cannot stop a `ROLLBACK`, and a `COMMIT` that fails for any reason rolls back. The queue can exceed
its limit by the number of open transactions.

All 6 cases of `TransactionEndTest` failed without the fix.
