# A replaced primary kept acknowledging writes beside its reachable successor

**Found by** a model that tested membership changes and recoveries (`membership/old-primary-ignores-reachable-successor`).

**Symptom.** After a recovery onto other hosts, the resumed old majority stayed writable, although it reached the recovered nodes.

**Cause.** A primary of the original generation reads no statuses, and learned of a successor only from the reply to its appends. A node whose file names a
generation skipped that reply together with its own retirement. A suspended or empty node with the current file sent nothing either.

**Fix.** A named successor replies again. Also, every node answers the appends and probes of another generation with the counter in its own file
(`GenerationNotices`). A node that gets a higher counter than it knows suspends itself at once, and reads the statuses, which then decide as before. Its replicas
get the same notice when they probe, so they elect no other primary meanwhile. Release 0.3.0 decodes the notice and ignores it.

**Rejected.** Reading statuses whenever a member is silent: every failover would start an HTTP client on the new primary. Retiring durably on a notice: one wrong
file would make a healthy group stale. Passing on the counters of other nodes' files: a remembered one could not be corrected.

**Limit.** The old majority can commit writes in the round trip before the first reply arrives.

**Tests.** `RetirementScenarioTest`: `stopsOldMajorityThatReachesOnlyNamedSuccessor`, `stopsPrimaryThatReachesLaterClusterFile`.
