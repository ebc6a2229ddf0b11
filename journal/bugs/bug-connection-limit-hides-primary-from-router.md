# A primary at its connection limit refuses the router's monitor

**Found** by a model that tested the promises under faults. The script is `history/connection-limit-hides-primary-from-router`.

**Symptom.** Direct clients filled the primary's limit, and the nodes stalled for 3.6 s. Routed sessions then got error 1180 or 1290, although the primary accepted writes.

**Cause.** The monitor replaces a silent stream, and with it the connection. Both need a permit from `ListenerLimits.acquireConnection`, and clients have taken the freed ones.

**Open.** No fix was tried. The permit is taken before the login shows who connects, so a fix needs a reserve for logins above the limit, and error 1040 after the login for everyone but a router.

**Test.** `RelaySessionTest.acceptsMonitorAtConnectionLimit` is the expected failure. It covers the stream, and not the connection.
