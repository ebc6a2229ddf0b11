# An import stopped at a `CHAR` prefix key

An earlier test run had stopped at such a key without an explanation. A model reproduced a stop from reading the code.

With `name CHAR(10), PRIMARY KEY (name(3))` in a NO PAD collation, and the rows 'a  b' and 'a\t', the copy stopped with
"sorts differently on the source". The stored key of a `CHAR` prefix has no trailing spaces, as in InnoDB. `KeyConditions` sorted and selected the source's
rows by `LEFT(name, 3)`, which keeps them, so the two orders differed. For the same reason, a changed row could be looked up under a
prefix that it no longer had. The earlier run left no data, so it is not certain that it had this cause.

The conditions now trim the prefix of a `CHAR`. The source already sorted such a table for each chunk.

`ImportFailureIT.importsCharPrefixKeyWithTrailingSpaces` shows it. Without the fix it failed in both NO PAD collations, and passed in
`utf8mb4_bin`.
