# Widening an exhausted AUTO_INCREMENT column repeats its last id

Fixed. A model that tested the core found it: `widening-repeats-last-id`.

The transaction with the maximum of an `INT` was open during `MODIFY id BIGINT`. The next upsert generated that id again, and overwrote the row.

**Cause.** The counter stops at the maximum, and moved on only if a stored row had it when the new layout was first used.

**Fix.** The counter remembers that it has handed out the maximum, and skips it after the widening.

**Test.** `MetadataChangeTest.skipsUncommittedMaximumAfterWidening`.
