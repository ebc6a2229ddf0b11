# A duplicate row left another `AUTO_INCREMENT` gap than in MySQL

A model that reviewed the manual found that this had become a documented difference. Of 600 random pairs of inserts, upserts and replacements with explicit and generated ids,
21 gave other ids than MySQL 8.4. No row was lost.

InnoDB sizes a further reservation by the insertions that it has attempted since the last one: a row that fails a `CHECK` does not count, and a replacement can count twice.
`IdGenerator` used the row's index. InnoDB also raises the counter for the duplicate row at which an `INSERT ... SELECT` fails. Quorate now does both, at no cost.

Of those 21 cases and 200 new ones, one differs. After a duplicate row of a query, MySQL returns to an id beyond its first reservation, which another session may have. That is not copied.
These runs used neither `auto_increment_increment` nor ids near the maximum.

`GeneratedIdGapTest` has three reduced cases and a control.
