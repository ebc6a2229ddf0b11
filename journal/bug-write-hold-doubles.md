# The write hold of a cut-over doubles up to 60 s

Open. A model that reviewed the history noted that `HoldLimit` doubles the limit of 500 ms at each expiry. If the primary's apply or its commits
stall repeatedly, one attempt can therefore hold the table's writes for up to 60 s. Reads continue, and no data is wrong.

A low fixed limit was considered and not built: a group whose commits always take longer would never cut over, and would hold writes again every 100 ms.
A fix must wait for the earlier writes and the readiness check before the hold begins, or move the primary.

Until then, `pause` the migration. `WriteHoldTest.staysShortAfterRepeatedExpiries` is the expected failure.
