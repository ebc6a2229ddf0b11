# A user variable changed with `SET NAMES` or a failover

A model that tested clients found it beside MySQL 8.4.

A string that was assigned from a literal had the connection's collation at each use, so `@s = 'A'` changed its result after `SET NAMES`. `SessionState` now
gives such variables the old collation when the connection's changes. A variable with `-0e0` became 0 when a router moved the session, because it was read
back as a decimal; the sign is now kept. No format changed.

`variable-collations.sql` shows the first in `RecordedStatementTest`, and `StatementEffectTest.movesNegativeZeroWithSession` the second.
