# An idle session survived an acknowledged `KILL`

**Found.** A model that fixed the router saw `SessionGuaranteesIT.killsAndExpiresSessionsThatAreIdleAtSwitchover` fail on a loaded machine.

**Cause.** For its next request, a router replaces the idle attachment of a session, and stops reading the old stream. If the request
came directly after the `KILL`, the router never saw the node's error, and the node accepted the new attachment.

**Fix.** A node remembers the id of a killed session for a minute, from before it answers the `KILL`, and refuses its attachments. That also covers
a connection reset at that moment.

**Test.** `RelaySessionTest.refusesNextAttachmentOfKilledSession` failed without the fix. That class and `LoginCollationTest` pass the new set.
