# A committed write got a definite error when its retry could not be decoded

A model that tested clients killed the primary under a latin1 `INSERT` of 13 MiB, while the other nodes were short of
memory. The client got 1041, "retry later", and the row was committed.

A node reserved memory for the conversion, and decoded parameters, before it looked up the earlier attempt. An error of
those steps was sent as the statement's answer. Streamed parameters that found no memory at the attachment gave 1210.

A query now reserves that memory after the lookup, and only for its current statement, so a committed one succeeds. A
prepared statement must be decoded first, because its packet carries the types for later executions. Any error of a retry
before the lookup therefore ends the session, and the client gets 1180.

`RelaySessionTest.endsSessionIfRetriedExecutionFailsBeforeLookup` failed without the fix.
