# A waiting upsert aborts the holder of its unique key

Fixed. A model that tested transactions found it: `transactions/upsert-deadlocks-holder-of-unique-key`.

A transaction locked a row by a secondary unique key. An upsert of that key waited, and the holder's next statement got 1213. A plain `INSERT` got 1062 without waiting.

**Cause.** The lookup exchanged the key's lock for the row's, so the upsert took the key and held it while it waited for the row.

**Fix.** `RowLocker` keeps both locks, as InnoDB does, and never waits for one while it holds the other. A large transaction keeps only the row's, so no statement needs more memory than before.

**Test.** `FalseDeadlockTest.keepsUniqueKeyOfLockedRow`.
