# An early reply was checked against another lock

**Found by** a model that tested the [early replies on hot rows](../hot-row-transactions.md), before any release (`early-reply-shows-lost-write`, `early-reply-decodes-other-row`).

**How it showed.** A transaction held a row by an early reply, and updated it again through a unique key or a scan. With the replicas paused, the reply counted a row that matched only by a pending write, which the failover then lost.
A scan of another table got error 1815.

**Cause.** A statement with one acquisition and one changed row was assumed to have locked that row last. If the transaction already held the row, the acquisition was a unique key or a range, and the dry run used the images of another lock, or none.

**Fix.** Only a lookup of one primary key qualifies, and its one acquisition must be a new key lock.

**Tests.** `DeferredDependencyTest.delaysReplyThatFindsAHeldRowByAnotherLock` and `doesNotEvaluateAScanOnTheImagesOfAnotherTable`.
