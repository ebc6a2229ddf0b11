# ROLLBACK TO SAVEPOINT got error 1197

**Found by** a model that tested transactions (`transactions/rollback-to-savepoint-gets-1197`).

**Symptom.** After a block had reached the memory limit, its rollback took effect but reported 1197, as did every later write. Undone writes kept counting.

**Cause.** `MemoryAccount.addBytes` threw even for freed memory, and an undo returned nothing.

**Fix.** Freeing always succeeds. An undone write returns its bytes and drops its image, and a refused one adds none.

**Tests.** `SavepointTest.continuesAfterRollbackOfBlockThatExceedsMemory` and `countsNoUndoneWritesAgainstMemoryLimit`.
