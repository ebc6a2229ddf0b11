# Large transactions in step were all refused

**Found by** a model that measured [large transactions](../large-transactions.md): twelve clients sent 60 MB each, and all got error 1197.

**Cause.** Transactions take memory from the node's pool without waiting. A refused statement frees nothing until its client rolls back, so by then the others
had found the pool empty too. Clients that retried together could repeat that without end.

**Fix.** Of the transactions over 1 MiB, only one at a time may use the last eighth of the pool (`TransactionMemory`). The others are refused first, and that one continues
on the headroom and on what their rollbacks free.

**Cost.** A second large transaction gets 1197 at seven eighths of the pool. Statements may use the headroom too, so progress is likely and not guaranteed.

**Test.** `TransactionMemoryTest` grows twelve accounts in step. On processes, the refusal of all twelve did not recur: in three rounds, 1, 5 and 4 transactions
committed with the previous release, and 3, 5 and 5 with the fix.

The unit tests of this fix were seen to fail with it disabled.
