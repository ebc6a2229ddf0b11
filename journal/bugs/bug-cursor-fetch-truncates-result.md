# A cursor read with one fetch ended silently after 1 MiB

A model that tested the router opened a cursor on 20,000 rows with libmariadb, and `mysql_stmt_store_result()` returned
9,447 of them without an error, directly and through the router.

A fetch stopped at 1 MiB and relied on the client to fetch again. That function fetches once, and MySQL returns fewer rows
than requested only at the end of the cursor.

`ResponseWriter.sendCursorRows` now sends all requested rows in parts of about 1 MiB, and reads the next part only when
the previous one has entered the socket, so the node's memory stays bounded. Like any large result, a fetch of which over
256 KiB has arrived closes the connection at a failover.

`RelaySessionTest.sendsAllRequestedRowsOfLargeFetch` failed without the fix.
