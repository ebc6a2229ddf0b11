# An alias that repeated a selected column was ambiguous

The differential test of the grammar found this in seeds 1,300,100 to 1,300,139. `SELECT id, -id id FROM g ORDER BY id` got error 1052; MySQL sorts by `-id`.

MySQL takes the first computed item of that name, unless two different columns of that name precede it. `SelectList` did so only if no column preceded it, and now follows the whole rule.

**Test.** `repeated-aliases.sql` in `RecordedStatementTest`.
