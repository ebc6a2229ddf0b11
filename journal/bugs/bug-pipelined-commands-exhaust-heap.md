# About 400 connections that pipelined small commands killed a router

A model that tested clients sent 256 KiB of `COM_PING` packets behind a slow statement on each connection. The router ran
out of heap, and a primary stalled until it was deposed.

`ClientConnection` decoded a whole receive buffer into queued packets; its limit of four only stopped the next read. The
52,000 packets of a connection took 2.7 MB that no pool counted.

It now decodes only until four commands are queued. The rest stays as bytes in `DeferredInput`, which also took over the
input of a packet that waits for memory, and counts toward that pool. When the pool is full, the queued commands are
answered, and the next one gets 1041 and closes the connection. A deep pipeline costs one more copy of its bytes.

`ClientConnectionTest.keepsPipelinedCommandsAsBytesWithinSharedLimit` failed without the fix.
