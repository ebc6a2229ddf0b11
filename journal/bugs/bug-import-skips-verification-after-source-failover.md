# An import completed without comparing the server that had replaced its source

A model that tested imports suspected it from the code, and the fixer reproduced it with two MySQL servers behind one TCP address.

After the address moved to a promoted replica in which one row differed, `import complete` succeeded with the former primary's row.
Only a repeated `start` with another address restarted the verification. A reconnection checked GTIDs and settings, which say nothing about
a replica's drift, or about writes that it did not log.

From group version 3, the import's progress holds the source's `server_uuid`, and a run that finds another one verifies again. Every SQL connection
of a run, including that of `complete`, must reach the server of its first one; otherwise the run starts again. That covers a changed DNS record,
which leaves the old connections open. There `complete` timed out, because it waited for the new server's GTIDs on the old server's log.

The cost is one query for each connection, and one more verification after a failover of the source or for an import that an earlier release began.
An address that balances connections over several servers now keeps interrupting the import. A copy of a data directory that keeps `auto.cnf` counts as the same server.

Both cases of `SourceFailoverIT` failed without the fix.
