# A snapshot delayed a deposed primary's reply

Simulator seed 78809 found it, once in 200,000 seeds. It has not been seen on real processes.

A primary with delayed apply stepped down and installed a snapshot that covered a write whose batch was still queued. `CommitReplies` forgot every commit at or below the
applied index and left its completion to the apply thread. The timeout of 1 s after a step-down therefore missed it, and the request waited until apply reached the batch.

Such a commit is now kept until it is complete, so the timeout ends it. `CommitRepliesTest.abandonsAQueuedCommitThatASnapshotHasCovered` fails without the fix.
