# `group repair` did not end beside a periodic TRUNCATE

**Found by** a model that tested the core.

**Symptom.** With 300 tables and one `TRUNCATE` a second, four replicas were still out of service after 76 s. Without `TRUNCATE` the repair took 21 s.

**Cause.** `BackgroundCheck` discarded its pass whenever a planned keyspace had been deleted, because a rewrite moves rows to keyspaces that the pass does not read.
The repair of a quarantined node, and the return of a node that a tool has opened, wait for the same pass.

**Fix.** While a node waits for the pass, each step replaces the deleted keyspaces with the present ones of their tables, which it compares from their start.
It uses the catalog of its own log index, so no statement can come between. A dropped table needs no comparison. Nor does a truncated one, which is a new table whose rows all come from the log.
The same run now ends in 35 s on a loaded machine. Two nodes that lacked rows of a continuously rewritten table were found and repaired, and never served it.

A paced pass still skips deleted keyspaces and then covers no node. Otherwise a daily rewrite of one large table would keep it from returning to the others.

**Limits.** A table must still be [compared between two of its rewrites](bug-check-never-ends-under-rewrites.md).
A new primary starts the pass again if a keyspace of the saved position was deleted before its promotion, because it does not know that keyspace's table.

**Tests.** `RepairUnderDdlIT`, and three cases of `PassProgressTest`.
