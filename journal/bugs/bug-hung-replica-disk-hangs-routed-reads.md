# Routed reads hung on a replica whose disk hung

**Found by** a model that tested the core.

**Symptom.** All I/O of one replica hung, and 6 of 16 reads at the read address got no answer in 50 s.

**Cause.** [The disk's probe](bug-hung-table-disk-keeps-primary.md) only prevented a promotion. Apply continued in memory, so the node reported that it served reads.

**Fix.** Such a replica reports to routers that it serves no reads, and resets their connections once, so that they repeat the running reads elsewhere. No message changes.

The first version withdrew every replica when all disks stalled, so that even cached reads got error 1290. A model that tested the fix found that. A replica now withdraws only while it knows a primary.

**Cost.** A stall of over 4 s rolls back the routed read transactions on that replica. A direct client still waits for the disk.

**Test.** `RouterFailoverIT.repeatsReadOfReplicaWhoseDiskHangs`, and `NodeStatePublisherTest` for a group without a primary.
