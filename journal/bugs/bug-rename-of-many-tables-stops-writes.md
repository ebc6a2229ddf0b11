# A RENAME TABLE of thousands of tables stopped all writes

**Found** by a model that tested the limits. The script is `limits/rename-of-many-tables-stops-writes`.

**Symptom.** One statement swapped 2,000 tables. Writes stopped for 7 s, and the primary was replaced.

**Cause.** For each renamed table, `CatalogEditor` sorted, rebuilt and compared every definition, on the apply thread.

**Fix.** The editor keeps the names, the number of indexes and the children of each parent, so a change visits only the table and its children. The result of an entry is the same.

**Test.** `CatalogEditorTest.renamesTablesWithLinearAllocation` failed without the fix.
