# A read through the router failed when its replica was removed

`RouterTopologyIT.readsFromReplacementNodeAndFollowsItsPromotion` failed now and then with error 1290, "serves no reads:
... removed from its group".

A router learns every 100 ms which nodes serve reads. A read that it sent in between got the node's 1290 as an ordinary
response, because `RelaySession` turned only the errors of a step-down into a `Refusal`. The same held for a node that
was suspended or catching up, and for a 1290 during an attachment, which closed the client's connection.

`RelaySession` now refuses a read session's request that fails with 1290 if the node served no reads at its start or at
its end, and the router runs it on another node. A write at the read address still gets 1290. The router treats a 1290
during an attachment as a refusal too. It costs one check of volatile fields for each command of a read session.

`RelaySessionTest.refusesReadSessionOnceNodeServesNoReads` failed without the fix. For it, `TestLog` can stop serving
reads, and `RelaySessionTest` has a stub of `Replica`.
