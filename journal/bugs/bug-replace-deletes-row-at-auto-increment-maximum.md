# `REPLACE` deleted a row once `AUTO_INCREMENT` was exhausted

A model that compared the SQL engine with MySQL found it.

The counter stops at the maximum of its column and generates that value again, as in InnoDB. `REPLACE` deleted the row that had it, so
each statement succeeded and removed the row of the one before. A conflict on an index that starts with the generated value is now error
1062, as in MySQL. That also covers a collision with another session's explicit id.

The same model saw a false 1062 under `auto_increment_increment = 10`: in `VALUES (NULL), (100), (102)`, `IdGenerator.recordId` did not
raise the table's counter for 102, which is below the statement's next value 103. Every explicit id now raises it.

`generated-ids.sql` shows both in `RecordedStatementTest`, and failed without the fixes.
