# ADD UNIQUE never cut over while bulk writes continued

A model that tested the core inserted 25,000 rows/s during `ADD UNIQUE` of four columns. Every node stayed in `verify` until the load ended.

Each written key queues a check, and a node was ready only with at most 1,024 of them. Nothing slowed the writers when the queue grew.

If the queue has not shrunk for a second, apply now checks the excess itself, until the queue has been short for 10 s. That slows
writes only while they outrun the background check; the backlog of one large transaction shrinks by itself and delays nothing. A node is
ready with up to 16,384 queued checks, which the confirmation then makes, so one bulk write does not end its readiness. A cut-over can hold
writes for those checks.

`ShadowBuilderTest.becomesReadyWhileBulkWritesOfUniqueKeysContinue` timed out without the help of apply.
