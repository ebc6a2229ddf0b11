# A generated column kept stale values after a change from CHAR to VARCHAR

A model that tested migrations changed `label CHAR(20) AS (LEFT(name, 4))` to `VARCHAR(20)`. Old rows kept 'New', and new rows got 'New '.

The planner asked whether the stored value is valid in the new type, not whether the expression would store the same one.

Every change of a generated column's type now computes it again, which also restores values that `INSERT IGNORE` had truncated. So
lengthening such a column is a rewrite. Each node converts rows itself, so the rule depends on the plan's `ConversionVersion`, and the statement needs group version 3.

`ConversionVersionTest.computesAWidenedGeneratedColumnFromVersion3` and `buildsWhatCanChange` failed without the fix.
