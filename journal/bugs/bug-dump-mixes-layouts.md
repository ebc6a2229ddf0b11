# A dump put values into the wrong columns

A model that tested clients found it with `mysqldump` beside a loop of `ALTER TABLE ... MODIFY quantity INT AFTER id`.

The dump exited with 0, but had the `CREATE TABLE` of one layout and the rows of the next, so its restore swapped two columns. It needed
`--single-transaction`, or table locks at a read address. `SHOW CREATE TABLE` and `SELECT *` each use the current catalog, and a snapshot continues
across a change of layout. In MySQL the first statement makes the `ALTER TABLE` wait, which a replica cannot do.

`ShownTables` keeps the definitions that were printed under a snapshot. A read of such a table gets error 1412 once its columns differ, as a dump of MySQL
does after an `ALTER TABLE` that follows its snapshot. The cost is that such a dump fails and has to be repeated. Refusing every `SELECT *` whose columns
differ from the snapshot's was rejected, because transactions are promised to continue across `ADD COLUMN`.

`MetadataChangeTest` gained two methods, of which `refusesRowsWhoseColumnsDifferFromShownDefinition` shows it.
