# Nothing bounded the memory of table definitions

A model that tested the limits found by reading that 4,096 tables of 1,017 columns need 1.1 GB of heap on every node, and that a
migration's entry can exceed the largest entry of the log (the leads of `limits`).

Tables with equal columns now share them, a start and a consistency check encode or decode one table at a time, and the primary
refuses with error 1041 what would exceed the [budget](../build-memory.md#definitions).

`CatalogBudgetTest` shows it.
