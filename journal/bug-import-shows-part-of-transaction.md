# An unfinished import shows a part of a large transaction (open)

The import's documentation stated the limit, and a model wrote the test.

`BinlogDecoder` splits a source transaction into parts of about 1 MiB, and each can commit in its own log entry. A query on the group
can therefore see some rows of the transaction without the others. If a later part stops the import, that state remains until the
import is resumed or cancelled. In the test, 396 of 401 rows were visible.

Only trial queries are affected. The tables take no writes before `complete`, which needs the position to include every transaction
of the source, and which fails in the test.

A log entry holds at most 64 MiB, and a source transaction has no limit. A fix needs staged rows, or reads that wait for the last
part on every node. Neither was attempted.

`ImportFailureIT.showsNoPartOfLargeTransaction` is the expected failure.
