# Detection time against false promotions

A crash is detected by a refused connection, with no timeout. The timeout matters only for a primary that is frozen or cut
off: a shorter one ends that outage sooner, and deposes a healthy primary that pauses.

| Heartbeat and timeout | Gap with a frozen primary | Longest silence of a healthy primary | False promotions |
|---|---|---|---|
| 20 and 120 ms (commit d38825e) | 204, 154, 140 ms at peak load | 72 ms | 0 |
| **50 and 450 ms** | 515, 473, 488 ms at 15,000 + 15,000 requests/s | 116 ms, on a busy host | 0 |

Silences and promotions are from one run each of `quorate bench main-job --no-faults --rows 1500000`, about a minute, with
the replicas instrumented. That is too short to show the absence of false promotions in 30 minutes.

Within two minutes a healthy primary came within 4 ms of the shorter timeout, although its heartbeat interval may account for up
to 50 ms of that. Transactions at the size limit pause a node for up to 300 ms (bugs-node.md). 450 ms meets the 700 ms target and
leaves room for both, so it stays.
