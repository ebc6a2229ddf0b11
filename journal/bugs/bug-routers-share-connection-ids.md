# After a router was replaced, two routers issued the same connection ids

Two models, one testing the router and one checking histories, replaced a router in the cluster file while another ran.
`KILL` then ended a session of the wrong router, and a session took back a named lock that another one held.

A router's range of ids came from its index in the cluster file at its start, and ids counted from 1. Nodes identified the
holder of a named lock by its connection id alone.

- `ConnectionIdRanges` derives the ranges from the router's id, above those of earlier releases. Routers of one file never
  share a range. There are 977 such slots; the rest of a file's 1,023 routers take the lower ranges by their index.
- Each listener starts at a random one of its range's 1,048,575 ids. This covers a restart, and the one pair of names in
  977 that has the same hash without being in the same file.
- The record of a lock's grant also has the router's random 64-bit session id, and only that session can restore the
  lock. The id is in a field that was 0 and that older nodes ignore, so no group version is needed.

Named locks are thus safe whatever the ids are. For `KILL`, a duplicate remains possible if both the hashes and the
positions in the range meet. Excluding it needs durable state or a lease, and the id is sent in the greeting, before the
router knows the client's group.

`RelaySessionTest.refusesNamedLockThatOtherSessionWithSameConnectionIdHasHeld` failed without the fix.
`ConnectionIdRangesTest` covers the new class.
