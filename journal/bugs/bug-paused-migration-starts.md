# A paused migration began its numbering when it reached the head of its queue

A model that tested migrations found this in the code. The pause was checked only once the numbering had begun. The start of a numbering
holds writes and aborts open transactions, so a paused migration could give clients error 1213.

`MigrationDriver` now keeps such a migration queued until it is resumed. A first attempt kept every paused migration queued, but the start of
any other is harmless, and `MigrationValuesIT` relies on it.

`MigrationStartTest.delaysTheNumbering` shows it, and failed without the fix.
