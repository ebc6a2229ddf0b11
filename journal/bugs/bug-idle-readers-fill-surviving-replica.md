# After a replica failed, idle readers filled its neighbor

A model that tested the fix for `wait_timeout` killed one of two replicas that shared 5,000 idle readers. The router
attached them all to the other one, up to its limit. Logins got 1040, and after that node's promotion so did every writer.
No release had this bug.

An idle session's attachment counted as a connection, restored its prepared statements, and stayed until the client sent
something.

Idle attachments now have a limit of their own, as large as that on connections, and restore no prepared statements. They
take no request: the router attaches again for the first one, as it did before idle sessions moved, and that attachment
counts. They have their own message type, which older nodes answer with 1835, so those never get any. Refusing idle
attachments above half of the limit was rejected, because they would still displace the other half.

`RelaySessionTest.limitsIdleAttachmentsSeparatelyFromSessionsWithRequests` failed without the fix. That class now allows
20 connections.
