# A rolling upgrade rolled back a queued migration that needs group version 3

A model that tested the migration fixes started a new `AUTO_INCREMENT` primary key on 6b45cd6 and upgraded the nodes while the rows were
being numbered. The migration ended as `rolled_back` with error 1235, although the manual says that it continues at version 3.

A migration is queued until its numbering ends, so the upgraded primary planned it, and the planner refuses that change below version 3.
Only a running plan waited for the version.

`MigrationDriver` now keeps such a migration queued with a wait reason. A submission that is planned at once
still gets 1235. One that queues behind another migration now waits, and delays the later ones of its table, until the upgrade ends or it is cancelled.

`MigrationStartTest.delaysTheNumbering` shows it, and failed without the fix.
