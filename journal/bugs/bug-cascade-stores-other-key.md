# A cascade stored another key than the parent's

**Found by** a model that compared Quorate with MySQL 8.4 (`reports/cascade-stores-other-key`).

**Symptom.** `ON UPDATE CASCADE` of `'abc '` to a `VARCHAR(3)` child stored `'abc'`. The child was an orphan, or belonged to another parent, whose deletion deleted it. A `BINARY` child of a `VARBINARY` parent was padded.

**Cause.** `ForeignKeyEnforcer` refused only a value whose assignment gives a warning. Cutting white space and padding give none, and the cascading key is not checked afterwards.

**Fix.** The update gets error 1451 unless the parent's value fits the child's length and the stored value equals it in their collation.
InnoDB differs twice, and neither is copied: it leaves an orphan in a `CHAR` child under `NO PAD`, and refuses every cascade from a longer `CHAR`.

**Test.** `cascaded-keys.sql` in `RecordedStatementTest`.
