# `SET NAMES` changed the literals of a prepared statement

A model that tested the clients prepared `UPDATE t SET blob_column = 'é'` in utf8mb4 and executed it after `SET NAMES latin1`. It stored E9, where
MySQL stores C3A9. After a change to `utf8mb4_bin`, a prepared `DELETE ... AND 'a' <> 'A'` deleted a row.

Each execution was planned with the session's current collation. `PreparedStatement.Source` now keeps that of the preparation, for literals, casts,
function results and the user variables that receive them. Results are still sent in the current character set.

A text parameter has the statement's collation, as in MySQL 8.4, unless the character set has changed; then it has the session's. The statement's
would be wrong there: MySQL stores the client's bytes in a `BLOB`, and accepts Cyrillic for a utf8mb4 column in a statement that was prepared in latin1.
One difference remains, a case of the documented one about parameter types: where no column gives the type, as in `HEX(?)`, MySQL converts the
parameter to the character set of the preparation.

The collation is a new last field of the statement's entry in the session state. Earlier releases ignore it, and omit it when they write the entry. A statement
without it follows the session's collation, as before.

Three cases of `PreparedCollationTest` and `RelaySessionTest.restoresCollationOfPreparedStatement` failed without the fix. The cost is one more guard in a plan with parameters.
