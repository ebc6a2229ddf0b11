# A node kept the heap of its former memory limit

**Found by** a model that set up a benchmark on machines with control groups of version 1.

**How it showed.** A node that had first run without a limit was started again in a group of 2 GiB, and got `-Xmx4020m` instead of `-Xmx768m`.

**Cause.** `bin/quorate` caches a server's JVM options under a hash of their inputs, which included only `memory.max`, the limit of version 2.

**Fix.** The hash includes `memory.limit_in_bytes` too. A limit that is set on an ancestor of the process's group is still not part of it.

**Test.** None in the suite, which may not create control groups. The benchmark's machines showed it before the fix, and not after.
