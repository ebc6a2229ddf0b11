# An overloaded node refused `RELEASE_LOCK`

A model that tested the clients saw once, beside 800 long statements, that `RELEASE_LOCK` got error 1041 and the lock stayed held.

The release runs on a worker, and only the end of a transaction was exempt from the limit on the workers' queue. Now `RELEASE_LOCK` and
`RELEASE_ALL_LOCKS` are too, if the session holds a named lock. They still wait in the queue. A statement that needs a worker before it reaches
the release can still be refused.

`TransactionEndTest.releasesNamedLockUnderOverload` failed without the fix.
