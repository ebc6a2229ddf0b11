# A stopping primary did not answer writes whose replies it delayed

A model that tested [the delay of replies](bug-batch-update-rolls-back-check.md) sent `SIGTERM` to the primary. Eight direct clients lost their connections although their writes had committed.

The delay of up to 10 s outlasted the process. A step-down now ends every delay. `ReplyDelayTest.endsDelayAtStepDown` failed without the fix.
