# A jump of the primary's clock made a migration wait for a slow node

A model that tested the core moved the primary's clock a day ahead during a migration. A ready majority then waited for the whole build of a slow node.

The grace period and the tolerated delay of the primary grow with the elapsed time, which was a difference of wall clocks.

The controller now reads that difference once, and continues with the monotonic clock. The tolerated delay uses only the time that this
primary has measured, so an offset between nodes cannot extend it either; after a failover, a slow primary is replaced sooner. The grace period has its cap of 60 s.

`MigrationControllerTest.replacesASlowPrimaryDespiteAJumpOrOffsetOfItsClock` failed without the fix, for a jump and for an offset.
