# A router repeats a small request until three nodes are down (open)

The manual states it, and a model that reviewed the promises listed it as a bug: if a request of under 1 MiB kills every
node that runs it, the router stops only when three are down together, and a group of five has then lost its majority
until one restarts. No such request is known.

Stopping after two nodes keeps the majority, and large requests, the only kind seen to kill nodes, already do so. It was
not extended to all requests, because the router cannot tell a cause from a bystander. A statement that waits for a lock or
a migration while two primaries fail looks the same, and is promised to succeed exactly once. It would get 1317 or 1180 in
a double failure that the group survives.

A fix needs evidence from the failed node, such as a durable note of the statement that was computing when it died.

`ReplayLimitTest.leavesMajorityToGroupWhoseNodesSmallRequestKills` is marked as expected to fail.
