# A reader after LOCK TABLES misses the holder's last write

Fixed. A model that tested recorded histories found it: `history/reader-after-write-lock-misses-last-write`.

A query waited for a `WRITE` lock whose holder deleted all rows, inserted new ones and disconnected. It counted 0.

**Cause.** The last write was acknowledged before its apply. Only `UNLOCK TABLES` waited for that; `BEGIN`, a reset and a disconnect did not.

**Fix.** Every release of table locks with an unapplied commit sets a barrier, for which new snapshots wait. That also covers a reader that confirmed its read under the lock, and never saw the lock itself.

**Test.** `StatementWaitTest.seesLastWriteUnderTableLock`.
