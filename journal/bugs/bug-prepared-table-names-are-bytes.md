# mysql-connector-python returned table names as bytes

A model that tested the clients found it with a prepared `SHOW TABLES` in the driver's pure implementation.

That driver returns bytes for a column whose only flag is `BINARY`. The names of databases and tables have a binary collation on both servers, but MySQL also marks them `NOT NULL`.
The system tables and `SHOW` now do so too.

`PreparedShowTest.reportsNamesAsNotNull` failed without the fix.
