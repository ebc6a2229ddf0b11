# A lost table lock failed reads at a step-down

A model that checked a client record found plain reads at the read address that got error 1290. A `WRITE` lock outlasts a step-down until its session is closed.
A read that began in between waited for it, and that wait required a primary. The router passed the error on, because the node was readable.

A plain read now waits for the lock's release whatever the node's role is. `LostTableLockTest` failed without the fix.
