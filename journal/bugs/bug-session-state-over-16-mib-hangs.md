# A routed session with over 16 MiB of streamed parameters or prepared statements hung

Two models, one testing the router and one testing clients, saw a committed write with large streamed parameters get no
answer after a reset. The second found that one chunk of 17 MiB hangs a connection without any fault.

`Packet.encodeFrames` required the part of a relay message that holds the session's state to fit in one frame, and threw
otherwise. The router lost that exception in the callback of a future, so no timeout ran.

- The state can now span frames. The bytes on the wire are what both releases already read.
- A node accepts relay messages of twice `max_allowed_packet`, as the router does, so that 64 MiB of parameters fit.
- A node releases the memory of an attachment's packet before it restores the state, and no longer keeps a second,
  uncounted copy of that state.
- The router closes the connection if routing throws in a callback.

`PacketFramingTest.encodesPrefixOfSeveralFrames` failed without the fix. `RelaySessionTest.relaysSessionStateLargerThanOneFrame`
covers the whole path on a node; that class now has fixed memory limits.
