# A failed deletion left a build's files until a restart

**Found** by a model that tested the core, from a log line on a full disk.

**Cause.** An ended build tried once to delete its files and keyspaces. That needs a flush, which fails on a full disk, so the space of a
cancelled migration was not returned.

**Fix.** The deletion is repeated every 5 s until it succeeds or the node stops. Meanwhile no suspended build restarts on that node.

**Test.** `ShadowBuilderTest.repeatsAFailedDeletionOfADiscardedBuild`, in which the directory is inaccessible, failed without the fix.
