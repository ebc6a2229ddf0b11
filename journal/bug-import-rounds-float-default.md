# An import rounds a `FLOAT` default to six digits (open)

The import's documentation stated the limit, and a model compared it with MySQL 8.4.

With `ratio FLOAT DEFAULT 1.2345678`, a row that is inserted after the import gets 1.23457, and on the source 1.2345678. Imported rows
are exact. The definitions come from `SHOW CREATE TABLE`, which prints six digits. MySQL loses the same digits in a dump and at the
table's next `ALTER TABLE`, even an instant `ADD COLUMN`.

`SELECT DEFAULT(ratio) * 1e0` over an outer join returns the exact value in 8.4. A fix would have to write it into the stored
statement, and keep it through the migrations that add the indexes. It was not attempted.

`ImportFailureIT.keepsEveryDigitOfFloatDefault` is the expected failure.
