# An upsert that mixes explicit and generated ids can differ from MySQL (partly open)

A model that tested the fix for multi-row upserts found it, and another reduced it with random statements against MySQL 8.4.

Each case is one `INSERT ... ON DUPLICATE KEY UPDATE id = ...` whose rows have both explicit and generated ids.

When an explicit row assigned a reserved id, `IdGenerator` skipped every id up to it. That could use up the reservation. At the column's
maximum, the next generated id is the maximum again, and the row updates the one that has it: `(NULL, 4), (127, 4), (127, 2), (NULL, 3)` on a
`TINYINT` inserted no last row, where MySQL gives it 125. The generator now skips only the assigned ids. Of 2,500 random statements,
36 differed before and 18 of those differ now. The table `mixed_ids` in `generated-ids.sql` shows it in `RecordedStatementTest`; both of its
upserts had other replies without the fix.

The rest differ in ids, affected rows, or the choice between success and errors 1062, 1467 and 1869:

- MySQL generates an assigned id again, so that a later row updates an unrelated one. `(NULL, 2), (1, 3), (NULL, 4)` with `id = 3` loses
  the third row there. Quorate does not copy that, so its later rows can get other ids, or error 1869.
- After an explicit id at the column's maximum, MySQL gives 1467 for a generated one if an earlier row also had one. Quorate
  generates the maximum again, so the row updates the one that has it instead of being inserted. Refusing a second reservation beyond
  the maximum gave MySQL's replies in a few probes, but has not been through the test suite and is not applied.

`MysqlDifferenceTest.upsertsExplicitAndGeneratedIds` is the expected failure.
