# Three nodes, one of them rebooted, refuse writes

**Found by** a model that compared the documents with the requirements. **No fix is possible without giving up P1.** This is an argument, not a test result.

A and B are down. C has rebooted, and D and E lag. Compare two executions:

1. C lost power before it received the write w, which nobody acknowledged.
2. A, B and C fsynced w, and the client got success. C's machine was then restored from an image taken before w.

C's disk, and everything that C, D and E hold or receive, is the same in both. If they promote a primary in the first, they do in the second,
and w is lost although a majority is reachable. A restore from an image is an ordinary operation, so the group must wait.

Only state outside the image separates the two. The disk witness is such state, but it lives in memory and a reboot erases it. The peers
that saw C's later state are A and B. A hardware counter is not available on every host, and a virtual one is restored with its machine.

A fourth node ends the wait, because four of five include a holder of w other than C. So does `quorate node trust-disk`, with which the operator
supplies the missing fact. The refusal names both. `DiskFaultScenarioTest` covers rollbacks and reboots.
