# The write hold of a cut-over doubled up to 60 s

**Found by** a model that reviewed the history.

**Symptom.** `HoldLimit` doubled its limit of 500 ms at each expiry. After repeated stalls of the primary, or a long `LOCK TABLES`, one attempt could hold the
table's writes for 60 s. The hold at the start of a numbering had no limit.

**Fix.** Expiries no longer raise the limit. After one, the primary waits three times in a row for the table's commits in progress and for the readiness check,
without holding any write, so no hold begins during a stall. The limit is 500 ms plus twice the shorter of the last two waits. The start of a numbering uses
the same limit.

**Rejected.** With a constant limit, a group whose commits all take longer would never cut over, because the entry must follow every earlier write. Such a group delays
each write by that time without a migration too. One measurement for each attempt can stay too low forever, because it begins at the same point of a client's commit each time.

**Cost.** A repeated attempt starts three commit latencies later. If those exceed a minute together, it is abandoned.

**Test.** `WriteHoldTest.staysShortAfterRepeatedExpiries` was the expected failure. Further tests there cover a stall, constant latency and a step-down; its first test
follows the new signature of `runWithWritesHeld`.

A model that reviewed the promises found that a second attempt could now exceed the former 1 s if commits took over 250 ms. The limit is therefore also at most twice
the previous one. A group whose commits take over 1 s needs further attempts, as it did before. `WriteHoldTest.atMostDoublesAfterEachExpiry` failed without that.
