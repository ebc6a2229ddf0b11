# Two comparisons differed from MySQL and from 6b45cd6

**Found by** a model that tested the clients.

**Symptom.** On an unindexed `BIGINT`, `v IN (1.5e18, 2)` also matches 1500000000000000001 in MySQL, but did not here. Neither did `v IN (?, ?)`, and `NULLIF(v, 9223372036854775807e0)` differed too.
`TIMEDIFF(tm, COALESCE(tm, dt))` is NULL there and was 00:00:00 here.

**Cause.** d964894e compared every list as MySQL does with an index. On a table scan, MySQL is exact only if no candidate is an integer, a decimal, NULL or a parameter, and the column can store each.
996c320d kept the kind of a `TIME` alternative, which MySQL widens.

**Fix.** The predicate follows those rules (`BigintRounding`), and an index still finds exact keys, as in MySQL. A `TIME` alternative is widened.

A model that tested DDL then found that MySQL also rounds for a user variable in any comparison and for a parameter of `NULLIF`, and that its index does not round an unsigned column for
`NOT BETWEEN NULL AND 1.8e19`. `BigintRounding` follows these rules too. For such a bound beyond the signed range, MySQL's table scan returns even the rows below it; Quorate compares exactly.

These rules [no longer apply](bug-indexed-between-omits-rows.md) to a condition of `WHERE` that an index could answer.

**Tests.** `BigintComparisonTest` and `RareStatementTest.readsOperandsOfTimeDifferenceAsMysql`.
