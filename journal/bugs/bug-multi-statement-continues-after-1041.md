# A router answered a multi-statement query with 1041, and ran its next statement

A model that tested clients filled the router's memory for unread responses, and sent `SELECT ...; DELETE ...` on another
connection. The only response was 1041, and the `DELETE` committed.

The router started the next statement when the write of the previous response completed, whether or not it had succeeded.
A direct session did the same.

Both now close the connection after a failed write.

`RouterConnectionResetIT.stopsQueryAfterResponseThatFoundNoMemory` failed without the fix. For it, that class passes its own
`ListenerLimits` to the router.
