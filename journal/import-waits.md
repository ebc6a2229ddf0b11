# Waits and retries of an import

Three ordinary sources kept an import at 0 rows without end. Each wait of a run now registers a reason (`RunScope.beginWait`), which `show` prints after 1 s.

## A table without a key

Its snapshot needs an exact GTID set, and so a moment without an open writer. `LOCK TABLES ... READ` has a lower priority than writers, and overlapping ones starved it.

| Option | Result |
|---|---|
| Repeat the snapshot until no commit falls between two reads of the GTIDs | A busy server always has a commit in progress. |
| Find the snapshot's position from its rows | Equal rows make it ambiguous. |
| `FLUSH TABLES ... WITH READ LOCK`, `log_status` | Refused without `RELOAD` and `BACKUP_ADMIN`. |
| Only `LOCK TABLES ... WRITE` | Refused on a read-only replica, and behind one long transaction it stalls the application at every attempt. |
| The read lock, and after 2 s the write lock, once in 30 s | Chosen. The import fails after 10 minutes. |

## Owned GTIDs

The upper bound of a snapshot waited for every GTID in `gtid_owned`, although a session can hold one from `SET gtid_next` on. A transaction becomes visible and executed
within one statement, so a client connection that is idle after the snapshot needs no wait. Only client threads count, because the command of other threads was not
checked. For a running owner the wait names the connection, and the run restarts after 5 minutes. The binary log's file position would be a bound without any wait, but
it needs a second kind of position through heartbeats and files above 4 GiB; it was not built.

## Errors

Every `SQLException` was retried. `SourceErrors` now lists the transient ones, and any other stops the import with MySQL's code. A failure to connect is still
retried, since an account can be locked for a while. The error that showed this, `Out of sort memory`, came from the import's own `ORDER BY` on a prefix key; the session's
sort buffer now has room for 16 of the largest rows.

## Size limits

The limits on rows and events are a fraction of the heap, which the guide stated only for the small profile. Constant limits would let one event of 64 MiB, which is in
memory three times, take 40% of a 512 MiB heap. The limits stay, and the guide and the errors name `node_memory`.

Tests: `BusySourceIT`.
