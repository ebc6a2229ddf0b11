# Connector/J's cached SELECT * throws after ADD COLUMN (not a defect of Quorate)

A model that tested the router saw `ArrayIndexOutOfBoundsException` from a cached server-side `SELECT *` on a table without
a `TEXT` column. The manual named only tables with one.

The same program ran against Quorate's router and MySQL 8.4, with Connector/J 26.10, 4 sets of driver options, 3 tables and
3 added columns. All 36 results were equal. With `cachePrepStmts=true` the first execution after `ADD COLUMN` throws on
both, whatever the column types; without it none does. The manual now says so.
