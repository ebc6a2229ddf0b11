# A node with a bind-mounted `tables/` stopped at every snapshot

**Found by** a model that tested volumes for `log/` and `tables/`.

**Symptom.** A replica whose `tables/` was a bind mount from the file system of its data directory exited at the installation of a snapshot, at each start.

**Cause.** The node compared file stores to decide whether a rename or a hard link can reach `tables/`. A bind mount has the file store of its source, but Linux refuses both across mounts.
Checkpoints, and so backups and snapshots from such a node, made the same comparison.

**Fix.** `Directories.isSameMount` also attempts the rename of a missing file, whose error tells the two cases apart. Such a node receives snapshots inside `tables/`, and copies the files of a checkpoint.

**Test.** `BindMountTest`, which fails without the fix. It is skipped for a user who cannot create a mount namespace.
