# Closed sessions kept their locks after a partition

**Found by** a model that tested the core.

**Symptom.** A router ended its sessions during a partition of 150 s from the primary. Over a minute after the partition, their rows and named locks were still locked.

**Cause.** The router's last packets were lost, a node sends nothing on an idle connection, and TCP keepalive starts after two hours. A power loss of the router's host has the same effect.

**Fix.** A node has [the router's timeout](bug-router-hangs-on-silent-connection.md) too, with 30 s. A direct client keeps the system's keepalive and `wait_timeout`, as with MySQL.

**Test.** `RouterConnectionResetIT.replacesSilentConnectionAndReleasesLocksOfItsClosedSession`.
