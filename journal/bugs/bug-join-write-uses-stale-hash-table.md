# A write of a join uses a hash table from before its wait

Fixed. A model that tested transactions found it: `transactions/join-write-uses-stale-hash-table`.

At `READ COMMITTED`, `DELETE carts FROM carts LEFT JOIN items ...` without an index waited for a cart, and deleted it although its holder had added an item.

**Cause.** The hash table was built once, by a scan that locks no absent key. It also missed a holder that committed before the join reached its row, without any wait.

**Fix.** `HashTableChanges` watches the table's writes, and each probe reads the changed rows with its key under their locks. See [statement waits](../statement-waits.md) for the other options.

**Test.** `StatementWaitTest.findsRowsThatFollowHashTable`.
