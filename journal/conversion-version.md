# Where a conversion gets its version

## Problem

`ConversionVersion.getCurrent()` returned the latest version outside a scope, and `RowConverter`, `ShadowPlan` and
`RowExpressions.ofChange` each had an overload without a version. Code that forgot the version converted by other rules than
the other nodes, without an error. Four callers had forgotten it: the dry run's search for changed values, the scan for the
notes of `ALTER TABLE`, the space estimate and the budget for expressions. None writes rows, but at group version 2 a dry run failed
with "Incorrect integer value" on a string that the migration accepts (`ConflictScanTest`).

## Options

| Option | Assessment, by reading |
|---|---|
| A parameter down to every parser and printer | Over 100 call sites in about 45 files, most of them SQL functions. A function that passed the statement's version inside a stored expression would bring the silent difference back, where the scope cannot. |
| A scope on every thread, and an exception without one | Results, error messages, the importer and the commands all print values. Several reads of the version happen only for rare values, such as a subnormal DOUBLE, so tests would miss a thread and a client would get the exception. |
| **A parameter at every entry to a conversion, which opens the scope itself** | Chosen. The compiler checks the callers, and no thread or process has to prepare anything. |

`ColumnConversion.convertValue`, `RowConverter`, `ShadowPlan` and `RowExpressions.ofChange` now require the version.
`getCurrent()` throws outside a scope, so a stored expression cannot be evaluated without one.

The parsers and printers that statements share with conversions call `getCurrentOrStatementVersion()`, which still gives the
latest version outside a scope. That is right for a statement, because one node evaluates it and the log holds the results. New code that
converts stored values must go through one of the four entries, and not call `Coercion` directly.

`TableChange` used the latest version to find the recomputed columns, which decide the parts of a build. It now names version 3,
so that a later version cannot change the parts of a running build.
