# `BEGIN` within a transaction forgot its characteristics, and one `SET` did not commit

A model that tested clients found both beside MySQL 8.4.

- In MySQL, a `BEGIN` that commits an open transaction passes on its isolation level and `READ ONLY`. Quorate returned to the session's, so a write succeeded
  that MySQL refuses. The new transaction now inherits them.
- `SET autocommit = 1, autocommit = 0` did not commit, because only the final value was compared, so a later `ROLLBACK` undid writes that MySQL keeps. Each
  assignment now counts.

`transaction-boundaries.sql`, recorded from MySQL, shows both in `RecordedStatementTest`, and failed without the fixes.

`TransactionTest.appliesUnscopedIsolationVariableToNextTransactionOnly` ended its first transaction with the second `BEGIN`, and so asserted what MySQL does
not do. It now commits, with the same assertions, and a new method asserts MySQL's answer for the old sequence.
