# A row satisfied neither a condition nor its negation

**Found by** a model that tested membership and the known issues (`membership/known-b4-row-matches-neither-in-nor-not-in`).

**Symptom.** 1500000000000000001 matched neither `n IN (1.5e18, 2)` nor `n NOT IN (1.5e18, 2)`.

**Cause.** [An earlier fix](bug-indexed-between-omits-rows.md) made only the conditions exact that an index can answer.

**Fix.** `WideColumnComparisons` also rewrites below `NOT`, `XOR`, `IS TRUE` and `IS FALSE`, and `<>`, `<` and `>`. The row now matches the negation, which MySQL's rounding omits; no answer agrees with both MySQL's index and its scan.

**Tests.** `BigintComparisonTest.matchesOtherRowsWithNegation`.
