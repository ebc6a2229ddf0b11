# Two comparisons differ from MySQL and from 6b45cd6

**Found by** a model that tested the clients. **Open, without a test.**

**Symptom.** On an unindexed `BIGINT`, `v IN (1.5e18, 2)` also matches 1500000000000000001 in MySQL, but not here. `TIMEDIFF(tm, COALESCE(tm, dt))` is NULL there and 00:00:00 here.

**Cause.** d964894e compares as MySQL does with an index. 996c320d keeps the kind of a `TIME` alternative, which MySQL widens.

**Untried fix.** Undo the first, and limit the second to `DATE`.
