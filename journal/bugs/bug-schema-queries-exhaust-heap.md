# Queries of information_schema.columns ended a majority

**Found by** a model that tested the limits (`limits/schema-queries-exhaust-heap`).

**Symptom.** With 1,500 tables of 40 columns, 48 clients that each asked for one table's columns ended the primary, and then its successor.

**Cause.** Each statement built the rows of all tables before any condition, without a charge or a worker's slot.

**Fix.** The tables that describe columns, indexes and constraints are computed as they are read, from one catalog for the statement. The others, and the rows of `SHOW`, are charged to the statement's memory.
Charging alone was rejected, because a large schema could then not be queried at all. Every row counts as work, so such statements take turns and can be killed.

**Tests.** `RetainedMemoryTest.scanOfColumnsKeepsOnlyTheCurrentRow`.
