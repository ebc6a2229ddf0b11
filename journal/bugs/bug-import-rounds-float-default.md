# An import rounded a `FLOAT` default to six digits

The import's documentation stated the limit, and a model compared it with MySQL 8.4.

With `ratio FLOAT DEFAULT 1.2345678`, a row that was inserted after the import got 1.23457, and on the source 1.2345678. The definitions come from
`SHOW CREATE TABLE`, which prints six digits. The migration that adds the indexes would have rounded the default too, as any `ALTER TABLE` does in MySQL.

`FloatDefaults` now reads `DEFAULT(ratio) * 1e0` and writes it into the stored statement, at one or two queries for each such column. An outer join
returned NULL for a `NOT NULL` column, and so did an aggregate with `WHERE FALSE`; one row of the table, or the count of an empty table, returns the value.
Only 8.4 was tested, and a server that returns NULL keeps the printed default. An import's migrations leave the columns as they are.

`ImportFailureIT.keepsEveryDigitOfFloatDefault` was an expected failure. It is a plain test now, and also covers `NOT NULL` and a table with an index.
