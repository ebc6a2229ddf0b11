# A deposed primary answered 1049 to COM_INIT_DB and to a login

A model that tested the core found that `USE` on a deposed primary denied a database that the new primary had created
(bug-deposed-primary-answers-prepare.md). `COM_INIT_DB` and the database of a login read the same catalog, outside a
statement, and so could not wait for a confirmation.

A `COM_INIT_DB` that fails now runs as `USE`. A login to a primary whose database is missing first waits for a majority, and
otherwise gets 1290, on which a router tries the next primary. Logins to an existing user database cost nothing more.

`RelaySessionTest.answersUnknownDatabaseOnlyWithMajority` failed without the fix.
