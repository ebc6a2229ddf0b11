# After COM_CHANGE_USER, a connection to the read address saw older rows and an older layout

A model that tested the router read a row with `mysql2`, called `changeUser()` and read again, while two replicas applied
300 ms late. About a quarter of the second reads were older than the first.

A change of user starts a new `RouterSession`. Its observed log index was 0, so any replica accepted it.

The index is now kept with the client's connection, for each group, and each new session starts from it. It costs a small
map for each connection.

`RouterFailoverIT.neverReadsOlderDataAfterChangeOfUser` failed without the fix.
