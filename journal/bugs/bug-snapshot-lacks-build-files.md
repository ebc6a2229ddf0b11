# A snapshot could carry the state of a build without its files

A model that tested migrations under load saw three builds discarded with "has data, but the manifest has no task" or "the manifest of
the build is incomplete", one directly after a snapshot. No data was wrong, but the node built the table again.

The export takes a checkpoint of the store and then links the builds' files. Reading it gave three races:

| The build | Fix |
|---|---|
| ended after the checkpoint, and deleted its files before they were linked | The deletion takes the builder's file lock. |
| started after the export had listed the builds, but before the checkpoint | The export is repeated, at most twice. That costs another checkpoint. A build that opens during the last attempt waits for its end. |
| had left the list, but the batch that deletes its state was not yet written | The export also covers ended builders. |

`StoredMigrationsTest.exportsABuildThatEndsAfterTheCheckpoint` and `exportsABuildThatStartsBeforeTheCheckpoint` show the first two, and failed without the fix. The
third has no test, and the load was not run again.

A model that tested clients saw the message once more, with eight sessions of DDL. The last attempt was then accepted even if a build had started during it; that this caused the
message was not confirmed. `exportsNoDataOfABuildWithoutItsFilesIfOneStartsDuringEachAttempt` failed without the wait.

A receiver keeps all the work of the checkpoint, so it is behind only by what the others copy during the transfer ([returning-nodes.md](../returning-nodes.md)). It has no table to copy from
meanwhile, and a newer checkpoint would need a transfer of its own. Under a row limit it then makes up that deficit. `SnapshotBuildIT.makesUpTheProgressThatTheOthersMadeAfterTheCheckpoint` tests
that on real processes, with a helper of that class extended for it.
