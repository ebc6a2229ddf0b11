# A NULL parameter ran the plan of another type

A model that compared the SQL engine with MySQL found it.

`UPDATE t SET v = COALESCE(?, v)` with NULL rounded a `BIGINT` through `DOUBLE` if any session had run the statement with a `DOUBLE`
before. `Binding.TypeGuard` accepted NULL for a plan of every type, although the type of a parameter decides the common type of
`COALESCE`, `IFNULL`, `IF` and `CASE`. User variables had the same guard.

A guard now distinguishes NULL from other values. A statement keeps eight plans, so one that runs with more than eight combinations of
NULL operands is planned more often. Parameters that are assigned directly to a column have no guard and are not affected.

`ParameterTest.keepsColumnForNullAfterExecutionWithOtherType` shows it, and failed without the fix.
