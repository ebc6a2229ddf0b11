# SET columns

## Problem

Tables with a `SET` column could not be created. A value is text in comparisons, but a bit mask in sorting and arithmetic.

## Options

1. Store the text. Keys would sort differently from MySQL's, and every row would repeat the labels.
2. Add a family of values. Every codec and every exhaustive switch would gain a case that repeats that of `ENUM`.
3. Store the bit mask as an `ENUM` stores its index, in the same `EnumValue`. Chosen: rows and keys need no new encoding, and
   appending a member changes only the catalog. Only this option was built.

A 64th member would be the sign bit and sort first, and an empty member would give two masks one text. Both are error 1235.

A definition is written in format version 2 only if it has a `SET`, so nodes of 0.1.0 read every other table during an upgrade.

## What MySQL corrected

The replies in `src/test/resources/sql/sets.sql` disproved two guesses. `FIND_IN_SET` of a `SET` column returns the position in
the type, not in the value. An empty `SET` value is not valid in an `ENUM` column, although an empty `ENUM` value is.
