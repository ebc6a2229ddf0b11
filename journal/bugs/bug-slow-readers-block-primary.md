# Clients that did not read their results stopped all routed writes

**Found by** a model that tested clients.

**Symptom.** With 1,000 unread results of 20 MB, routers found no primary, and still none 30 s after those clients had gone. `status` was healthy.

**Cause.** Each statement that waited for memory polled the admission four times a second, and each poll visited every holder for every waiter, under one monitor.
The SQL event loops need that monitor, and they send the routers' heartbeats.

**Fix.** A pass sums the holders once for each decision, and the waiters share one poll in 100 ms.

**Test.** `MemoryAdmissionTest.decidesInLinearTime`. Without the fix it reaches its limit of 20 s of processor time; with it the class takes about 1 s.
