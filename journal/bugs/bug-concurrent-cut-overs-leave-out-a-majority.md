# Two cut-overs could together leave out four of five nodes

**Found by** a model that tested the core, by reading `ReportExchange.sendReport`. It was not reproduced on processes, which have no fault that delays one build alone.

**Cause.** A node withholds its readiness only once it has applied a cut-over that left it out. Until then its reports count for the migration of another table.
If n2 and n3 were ready for one table, and n4 and n5 for the other, both cut over, and every replica staged writes. A failure of the primary then left
no node to promote until a build ended, and no source for a snapshot.

**Fix.** The primary decides it, in `CutOverGuard`. A cut-over that leaves out any node starts only when a majority
is ready for it and for every cut-over in progress, and serves every earlier cut-over that left it out. The left-out nodes are in the replicated record, so this holds across a failover.

**Cost.** The second migration waits until enough nodes have both tables. Cut-overs that leave out no node are unaffected.

**Test.** `CutOverGuardTest`. It covers the rule, and no test has two real migrations with different majorities.

The unit tests of this fix were seen to fail with it disabled.
