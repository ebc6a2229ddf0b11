# A silently damaged node serves until a pass finds it

Open. A limit that the documents state, listed as a bug by a model that reviewed them.

A node whose table files are valid but lack rows serves reads, can be promoted and can be the source of a snapshot until a pass
compares that range. The background pass pauses during builds. A backup is confirmed by a pass before its copy, so it misses
damage that arises between the two.

Nothing on the node records what its tables should hold, so only a comparison with other nodes shows the damage. No fix was
tried. [consistency-check.md](consistency-check.md) says why checksums that apply maintains, and a comparison of the backup's
own checkpoint, were rejected.

Test: `GroupCheckIT.backgroundCheckDeposesAndRepairsPrimaryWithEmptyTable` promotes a node with an emptied table during a build,
and expects the assertion of its row count to fail. The snapshot and the backup have no such test.
