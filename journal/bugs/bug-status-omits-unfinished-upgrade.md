# `status --problems` missed an unfinished upgrade from group version 2

**Found.** A model that tested the operator's commands upgraded four of five nodes, and got `no problems`.

**Cause.** A node counted as outdated only if it reported no versions, as release 0.1.0 does.

**Fix.** A node is outdated if it supports less than the newest version that any member supports, while the primary has not applied that.

**Test.** `ClusterReportTest.namesNodeThatKeepsGroupAtEarlierVersion` failed without the fix. `GroupViewBuilder` can set versions.
