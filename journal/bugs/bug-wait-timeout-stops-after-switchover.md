# An idle routed connection escaped wait_timeout and KILL after a switchover

A model that tested the router set `wait_timeout = 5` and switched the primary. The connection still answered after 10 s.
The manual already listed that `KILL` got 1094 for such a connection.

Only nodes enforce `wait_timeout`, `KILL` and revoked passwords, and the router attached an idle session to the next node
only at its next request.

The router now attaches an idle session at once, and tries again after 1 to 30 s if it finds no node. Such a failure never
closes the connection. Idle readers are not attached to the primary. `Attach` has a
new last field with the idle time so far, which older nodes ignore. A `KILL` whose target on the same router has yet to
attach waits for up to 3 s. The cost is one attachment for each idle connection at a failover, and its memory on the node.
The first version displaced working sessions: bug-idle-readers-fill-surviving-replica.md.

The 15 s for which a request is held now include its first attempt to attach. That attempt can take 5 s, which
came on top before.

`SessionGuaranteesIT.killsAndExpiresSessionsThatAreIdleAtSwitchover` failed without the fix.
`RelaySessionTest.countsIdleTimeOfEarlierAttachmentsTowardWaitTimeout` covers the new field.
