# A user variable with JSON text was compared case-insensitively

A model that tested [a fix of variables' collations](bug-variables-of-two-character-sets.md) found it. After `SET @key = JSON_UNQUOTE('"abc"')`,
`DELETE ... WHERE name = @key` also deleted `ABC`, as in earlier releases. That fix had extended the error to `j->>'$.k' IN (@key, @other)`.

A variable recorded only an implicit collation, and the text of a JSON function of literals is coercible.

A variable now also records the binary collation of a JSON value or function. As in MySQL, comparing it with a column of the other binary `utf8mb4` collation is now error 1267,
and an index of another collation does not serve the comparison.

`variable-json-collation.sql`, recorded from MySQL, failed without the fix.
