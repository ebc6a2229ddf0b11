# A node could not start on an empty log disk

A model that tested the core emptied a file system that was mounted at `log/`. Every start failed with "Device or resource busy".
With a symbolic link, the node moved the link away and put its log on the tables' disk.

**Cause.** Without `log/state`, a start renamed the directories `log/` and `tables/` themselves, even empty ones.

**Fix.** An empty directory stays. A link, or a directory that cannot be renamed, keeps its place, and its content moves to a
subdirectory `quarantine/`. A link whose target is missing stops the start before the tables are discarded. If `tables/` is on
another file system, snapshots are received inside it, because a rename installs them.

**Test.** `NodeStorageTest` uses links to tmpfs, because mounting needs a privilege. The finder's script covered a real mount point.
All of its cases failed without the fix.
