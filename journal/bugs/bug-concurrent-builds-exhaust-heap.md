# Index builds on 16 tables at once ended every node

A model that tested the limits added four indexes to each of 16 tables (`limits/concurrent-builds-exhaust-heap`). All nodes
exited with `OutOfMemoryError` within 8 s.

Each build had eight tasks, and sort and merge buffers of up to a sixth of the heap, which it kept while it was idle.

The tasks of all builds now share the node's slots, and `IdleBuffers` keeps no more buffers than the slots can use
([design](../build-memory.md)).

`BuildMemoryTest.buildsTakeTurnsForTheSlotsOfTheirNode` fails if the slots are not shared.
`MigrationMemoryIT.runsTheMostUnfinishedMigrationsAtOnce` runs 64 builds, but its tables are so small that 0.3.0 passes too. An
attempt to stop each build in its scan, with full buffers, did not make 0.3.0 fail either.
