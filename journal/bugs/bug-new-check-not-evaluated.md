# A new CHECK was not evaluated after its columns had swapped names

A model that tested migrations dropped `CHECK (low < high)`, swapped the two names and added the same text, in one statement. It
succeeded on the row (1, 2), where MySQL gives error 3819.

An expression was taken as satisfied if its text and its set of column ids were those of an old one.

An operand with a new name now counts as changed, for constraints and generated columns. Storing the ids in the order of their use was
rejected, because it changes stored definitions. The rule depends on the plan's `ConversionVersion`, and the statement needs group version 3.

The last case of `ConversionVersionTest.buildsWhatCanChange` failed without the fix.
