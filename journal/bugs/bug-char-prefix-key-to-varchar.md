# CHAR to VARCHAR under a unique prefix key corrupted the table

A model that tested migrations changed `CHAR(20)` to `VARCHAR(40)` under `PRIMARY KEY (name(4))`. An `UPDATE` of 'New York'
then left two rows with one key, and a unique prefix key accepted duplicates.

A unique prefix of a `CHAR` in a NO PAD collation loses its trailing spaces, and that of other text types does not. The
classification compared only the collations, so the change kept the stored keys.

`TableChange.getKeyEffect` now compares the two `KeyPart`s, which covers the `TEXT` types, kept and copied indexes, and the
order of the rows. The keys count as colliding, because a space can equal a character that was not trimmed.
Such a change is now a rewrite or an index build. It needs group version 3, where a plan of an earlier release is replaced.

`ConversionVersionTest.buildsWhatCanChange` and `keepsNoPrefixIndexWhoseEntriesChangeInARewrite` failed without the fix.
