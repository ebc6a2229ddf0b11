# An import missed DDL from a session that did not use UTF-8

Found by a model that tested the operator's tools. A latin1 session truncated a table of the database `büro`, and the import
completed with the deleted rows.

MySQL logs a statement in the client's character set, and the library decoded it as UTF-8, so the name was not found.

`LoggedStatement` now reads the client's collation from the event. For any character set but UTF-8, each run of non-ASCII
characters in the name matches any bytes that could encode it. Decoding was rejected, because the JDK lacks several of
MySQL's character sets. The cost is that such a session's DDL on a database with a similar non-ASCII name also stops the import.
`swe7` encodes letters as ASCII punctuation, which therefore counts as non-ASCII there.

Test: `BinlogDecoderTest`, seen failing without the fix.
