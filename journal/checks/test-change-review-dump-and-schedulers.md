# Review of the changed dump and scheduler tests

A model that wrote neither the tests nor their changes compared each with its earlier state.

| Test | Compared | Verdict |
|---|---|---|
| `MysqldumpIT` | 56608a17 with its parent | As strict. Error 1235 for an admin's dump of a replica was a regression. The test now requires exit code 0, `GTID_PURGED` and the end marker, also at the router's read address. Its database is empty, as before; `TableLockTest` checks the snapshot's rows and position, and that a replica still refuses the lock without `LOCAL`. |
| `TaskDispatcherTest` | 16aa141e with 76a53d4a | **Was still weaker.** The 5 s after a halt and the healthy worker were measured in finished tasks, which hides a late oldest task, and a warm-up of 15 s left the node's share at the start unchecked. Every rate is in recorded tasks again, and the first minute has its former bounds. Both pass with the dispatcher unchanged. |
| `IoSchedulerTest` | 16aa141e with f96dde47 | As strict for the behavior that remains. The three removed cases depended on the limit on compactions, which a586f435 removed. The floor that one of them also checked has three other cases. |

Three differences remain, each from an intended change of behavior:

- The node takes over the newest task first, so its task ids are no longer sorted.
- It makes up for its longer wait, so the bounds after a halt are 1.0 to 1.2 times the floor instead of 0.9 to 1.1. The three simulated halts give 1.00, 1.10 and 1.16.
- The baseline rises by at most 2% an interval, so a lasting latency gets 24 s instead of 20 to be adopted.
