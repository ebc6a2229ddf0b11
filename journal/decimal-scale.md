# Raising a DECIMAL's scale without a rewrite

**Problem.** A field holds a decimal as an integer at the scale of its column, so a higher scale changed every row. The options were compared by analysis.

| Option | Result |
|---|---|
| A version in each row | Every row of every table pays for it, and old rows have none. |
| A new tag that marks the new scale | All 256 tags are in use. One value would also have two forms, so an update without a change would change the row. |
| A second field that overrides the first | A column's id is its field's position in indexes, constraints and the converter. |
| **Keep the old scale for every value that fits it, and store the others as strings** | Chosen. No decimal field was a string before. |

`Column.addedScale` is the difference between the two scales, and `RescaledDecimals` has the form. A string names its own scale, so a further raise is instant too.
No stored byte changes, and each value has exactly one field, so digests and before-images are unaffected.

## Costs

- A value with more digits than the earlier scale takes about two more bytes. Each write of such a column strips zeros, and each read rescales. Other columns pay one comparison.
- Keys copy their fields from the row. A column in a key is therefore still rewritten, and so is a table that later gets a key on such a column. Every rewrite returns to the plain form.
- A revert lowers the scale, and so is a rewrite.

The integration tests that used a higher scale as their example of a rewrite now have `ALGORITHM=COPY`, and `DefinitionCodecTest` refuses format 6 instead of 5.
The comparison of affected rows with MySQL has a key on its decimal, because a change of metadata reports none.
