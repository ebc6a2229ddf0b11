# CONVERT TO discarded the BINARY attribute

A model that tested 622b91dc found this. After `ALTER TABLE t MODIFY c VARCHAR(20) BINARY, CONVERT TO CHARACTER SET utf8mb4`, `DELETE ... WHERE c = 'abc'` also deleted 'ABC'. 6b45cd6 does the same.

**Cause.** `ColumnListEditor` gave every text column the collation of `CONVERT TO`.

**Fix.** As in MySQL, a column that the statement declares with `BINARY` and without a character set gets the binary collation of the new character set.

**Test.** `ConvertedCollationTest`.
