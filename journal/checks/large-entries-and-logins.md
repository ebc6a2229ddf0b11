# Review of large entries, early replies, the extended timeout and the login limit

A model that wrote none of these changes read each with its callers, for safety, for groups that mix 0.2.0 and 0.3.0, and against the documented failover times.
None changes a log entry or a peer message, and none can lose a write or return a wrong row.

| Commit | Why it is safe | Findings |
|---|---|---|
| `e29bb2a2`, cached entries before a large one | It only evicts less, and never an entry that is not durable. A third of the heap still bounds the cache. | A replica that lags behind a large entry now keeps its whole backlog, up to that bound. |
| `cab317ce`, one replica after another | Each connection has at most one slice in the scheduler, so its bytes stay in order. A full socket has none. A slice waits about 25 ms, far below the shortest timeout of 230 ms, which 0.2.0 also tolerates. | Only the scheduler has a test, and not `FrameWriter` with several connections. The order ignores which replicas are fastest. |
| `fca40eab`, replies behind a slow apply | A reply still needs a commit and current layouts. The 8 MiB behind the large entry still bound the memory, and a stalled apply raises no part count. | Reads on the primary wait for the whole apply, which is a known issue. |
| `ffdd8602`, replies behind a view marker | Apply of a marker writes no key and changes no catalog. Its own reply still follows its apply, it never becomes the visible index, and a step-down fails it with the other queues. | None |
| `b91af65a`, a timeout of up to 4 s | No timeout affects safety, because there is no lease. A promotion needs a majority that has lost the primary, so a mixed group fails over between 1,350 ms and 4 s. A crash is still detected at once. | **Two, both fixed;** see below. |
| `e0527682`, TLS handshakes in the login limit | Every slot still expires, and the queue is left only after the TLS request. | A client whose login takes over 100 ms, as from another region, leaves a loop about 160 logins a second instead of 800. Not measured. |

## The extended timeout

- **`quorate failover` gave a wrong answer.** After 1,350 ms it reported that a frozen primary needs no failover, while the replicas still waited. It now waits
  as long as the node's own timeout. `PromotionScenarioTest.completesFailoverRequestDuringAnExtendedTimeout` failed on all eight seeds before.
- **The troubleshooting page gave 800 ms as the limit.** It now gives 4 s.

A replica also counts its own pauses and those of an earlier primary. That extends the timeout only while the present primary announces pauses. A silence over 3 s
counts as an absence for `ReadGate`, but stops reads only on a replica that then lacks 10,000 committed entries.

## The changed test

`da285bde` repeats `linkRange` in `TableFilesTest` if it returns null and the tree version has changed. **It is as strict.** `BulkReader.openSources` returns null
exactly for such a change, and any other null still fails, at the latest when the compactions have ended. The entries, seeds and comparisons are unchanged, and an exception is not repeated.
The failure was a race of the test with RocksDB, so the reader needed no fix. Two other cases call `linkRange` without the loop: one reads a single file, which starts no compaction, and the other expects null.
