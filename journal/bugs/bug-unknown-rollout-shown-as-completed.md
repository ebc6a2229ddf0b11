# An unfinished rollout was shown as completed, and progress fell

**Found by** a model that tested release 0.2.0 as an operator.

| Symptom | Cause | Fix |
|---|---|---|
| The dashboard listed a rollout as `completed` after its canary | A restarted coordinator counted its start as a read of the state, and summarized the groups' own records | The time of the read is null until the first. `RolloutOverview.markIfUnknown` marks such a summary. |
| `show` printed "progress=100% layout: new" without a coordinator | A partial report changed only its state, to `blocked` | It has the state `unknown`, no progress and `partial` |
| A started group had 0% and the old layout | The coordinator had no report of it | Both are unknown |
| A rollout dropped to 0% when a group ended | A round deleted the observation that a report of the previous revision needed | Only a retry deletes it |
| Progress fell within a build | By reading: it includes estimates of the primary's delay and of the groups' sizes | The highest value so far is shown, until a rollback, retry or restore |
| A rollout with a ready canary was `queued` | The precedence of states | It is `running` |
| A rollout that had just ended was not among the dashboard's ten | They were sorted by start | They are sorted by end |
| A stale dashboard had a healthy header | Only the body was dimmed | The header says "state unknown" |

**Rejected.** The lower of the majority's and the primary's fraction never falls, but under a row limit it stays far behind while a primary catches up, which delays nothing.

**Limit.** The highest value is in one process's memory, so progress can fall once at a failover or with another coordinator. A coordinator's API never sends `unknown`, which the command of 0.2.0 could not read.

**Tests.** `RolloutServiceTest`, `HighestProgressTest`, `FleetDashboardIT`. `PartialFleetIT` expected `blocked`, and now expects `unknown` and no progress.
