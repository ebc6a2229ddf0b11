# KILL at the read address got 1094 when the target's replica was slightly behind

A model that tested the router sent `KILL QUERY` under write load while one replica applied 20 ms late. Up to 18 of 60
statements got "Unknown thread id".

The router moves the killing session to the target's replica. That replica refused it for not having applied all that the
session had seen, so the `KILL` ran on another node.

A `KILL` reads no rows, so its attachment now requires no log index. The session's next other request attaches again with
its real index, which keeps its reads monotonic and costs one round trip. A `KILL` also no longer waits for one of the 16
permits for reads on the primary, all of which its targets could hold, and neither do commands without a statement, such as
`COM_PING`. A model that tested clients showed that wait; only its script covers it.

`RouterFailoverIT.killsQueryOnReplicaThatIsBehindKillingSession` failed without the fix.
