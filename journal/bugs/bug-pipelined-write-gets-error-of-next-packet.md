# A pipelined write got the error of the packet behind it, and committed

A model that tested the router sent an `UPDATE` and, without waiting, a packet over 64 MiB. The first response was error
1153, and the `UPDATE` committed.

`ClientConnection` reads ahead while a command runs, and sent the refusal of a packet at once. Error 1041 for a packet
without memory took the same path, on nodes and routers.

The refusal now waits until the running and the queued commands have been answered. Later input is discarded, so that a
client that is still sending does not block, and the memory of the refused packet is released at once.

`ClientConnectionTest.answersPipelinedCommandsBeforeRefusingLaterPacket` failed without the fix.
