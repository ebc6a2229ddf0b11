# `status` advised a recovery from the survivor with less data

**Found by** a model that tested membership changes and recoveries (`membership/status-advises-recovery-from-lagging-node`).

**Symptom.** Following the advice kept 4 of 150 rows, and the command then asked for an empty data directory on the only complete copy.

**Cause.** The advice ranked nodes by their promised epoch, which one message raises. The status lacked the epoch of the last entry.

**Fix.** `RecoverySources` ranks complete copies by the position of their last entry, as a promotion does. An audit of the other advice changed these:

| Advice | How it lost data |
|---|---|
| The manual's "highest log index" | It preferred a deposed primary's uncommitted tail to a later epoch's writes. |
| No stale node was named, but one that awaits a snapshot was | A stale node can have the most data, and the other has no usable copy. |
| The members came from the node with the highest promised epoch | An old membership hid survivors. |
| "Start with empty data directories", also without a primary | The messages now say to move them away, and only once another copy serves. |

A model that tested the operator's tools then lost 20 of 20 rows by the manual's rule (`operator/recovery-from-deposed-primary`). `group recover` now refuses a source
beside a running node of a later epoch. Within one epoch it only names the longer log, because a lag of one internal entry would otherwise refuse a documented command.
Beside a node of 0.3.0, which reports no such epoch, only indexes were compared, which was [a new bug](bug-mixed-status-advises-deposed-primary.md).

**Tests.** `GroupRecoveryIT.refusesDeposedPrimaryBesideSurvivorOfLaterEpoch`. `GroupReportTest`, the four `advisesRecoveryFrom...` cases with a `DataState`. `advisesNoEmptyNodesIfEveryMemberIsStale` also excludes the new wording.
