# DDL beside a large commit deadlocked the primary

A model that tested the core found it in a recorded history, and reproduced it with two clients: one repeats `TRUNCATE`, the other an `UPDATE` of 6 MB in another table.
After a few statements, every statement that needs a worker hung on the primary, and no migration cut over. Point reads and writes continued, so no failover happened.

A large transaction waited for the permit of large commits while it held a worker slot. The DDL statement held that permit, gave up its slot during its commit, and needed
a slot again before it released the permit. It takes one large commit for each slot, so one on two processors.

The transaction now waits without its slot. The one other wait with a slot, that of an `ALTER TABLE` for the space of a recent drop, ends after 20 s. `LargeCommitTest` fails without the fix.
