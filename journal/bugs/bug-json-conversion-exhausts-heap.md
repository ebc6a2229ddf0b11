# Converting rows of 3 MB to JSON ended every node

A model that tested the limits ran `MODIFY samples JSON` on arrays of 1.5 million digits (`limits/json-conversion-exhausts-heap`).
The nodes exited with `OutOfMemoryError`, and again after each restart.

The normalization held a `String` for each element, about 25 times the text, and nothing charged a build for it.

`JsonNormalizer` writes into one buffer, and keeps two offsets for each member of an open object. It reserves its result as a row
of the [build's memory](../build-memory.md), because numbers such as `1e14` grow fourfold. A result that cannot fit rolls the
migration back.

`MigrationMemoryIT.convertsLargeDocumentsToJson` and `rollsBackAConversionThatCannotFit` show it.
