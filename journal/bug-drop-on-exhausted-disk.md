# DROP frees nothing on a disk without a free byte (open)

The developer of the disk policy recorded that, after another program has filled the disk, a `DROP` frees nothing and the node stops.

**Fixed.** Apply now waits for as long as the disk is full, and continues when it has space. `DiskSpaceRetryTest` shows that.

**Open.** A drop is durable at once, so it must follow a flush of the batch that removes the table, and RocksDB must append to its
manifest. Both need space. A node first gives up its retained log and its spare segments, which is enough unless the other program takes
that space too. A preallocated file would be taken in the same way once it is deleted, so none was added. An operator has to stop the
program or free the size of the memtables.

**Test.** `ExhaustedDiskIT`, which is expected to fail.
