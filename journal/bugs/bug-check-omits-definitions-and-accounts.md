# The consistency check omitted definitions and accounts

A limit that the documents stated, listed as a bug by a model that reviewed them. A node that had lost an account or a
definition counted as consistent and was a confirmed backup source. A table that the primary had lost was never compared,
so a repair could replace its only copy.

A pass read only the keyspaces in the primary's catalog.

From group version 3, each pass begins with one more range, whose rows are the databases, the table definitions and the
accounts (`MetadataDigester`). The usual verdicts apply, so a minority with a table or account that the majority lacks is
protected. Definitions are encoded again instead of read as stored, so that the release that wrote them does not matter.

The cost is one range in each pass, and so two log entries a minute in a group without tables. `AUTO_INCREMENT` counters,
session results and migration records are still not compared.

Test: `GroupCheckIT.repairsNodeThatLacksAnAccount`, with a new method in `TableDamage`.
It fails without the fix.
