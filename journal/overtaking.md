# Instant changes that overtake a build

**Problem.** `ADD COLUMN` waited behind a rewrite of hours, even a paused one, and so did every deployment that needed it. The options were compared by analysis.

| Option | Result |
|---|---|
| Plan the rewrite again | It loses the work of hours. |
| Give the running build the new layouts | The converter would add the initial value to each row. A row that was built earlier lacks it, so its digest would differ from that of its next before-image. Open tasks and the worker process have the old converter too. |
| **The converter keeps the fields behind both layouts** | Chosen. The new column gets an id above those of the source and the target. The build never learns of it, and a row without the field stays without it. |

`MigrationEntry.Overtake` makes the change and amends both definitions of the running plan, so the cut-over, the binary log and a revert need no special case. The plan records the first later column id, and a restarted build omits those columns.
The converter pays one comparison for each row. The digests now depend on a before-image being the stored row byte for byte, which `WriteEntryBuilder` already required. Otherwise verification fails, and no wrong table is served.

The statement is planned against both layouts, and overtakes only if it adds the same columns to both. The final layout is then that of the submission order, so groups of a rollout end alike whichever had finished.

At first only the submission decided. The [promise check](checks/promises-0.3.0.md) then sent `ADD COLUMN` while the rewrite's start was delayed for a node that was catching up,
and it waited for the whole rewrite. `QueuedOvertaker` now commits the same entry for the second migration of a queue, whenever that has become possible.

| Still queued | Why |
|---|---|
| Behind a second unfinished migration | Its result is not planned yet. |
| A new column, behind an index build or validation that adds one itself | A row with the later field would store NULL for the earlier column, and nothing rewrites it. |
| Behind a row numbering or the check of a foreign key | They follow the table in one layout. |
| Behind a migration that gives a name to another column | The statement would mean two columns. |
