# An ALTER TABLE succeeded, and an earlier queued migration then undid it

**Found.** A model that checked client histories suspected it from the code, and the model that fixed it reproduced it.

**Symptom.** While `MODIFY amount BIGINT` ran and `MODIFY amount SMALLINT` was queued, a client sent the first text again. It
succeeded, and the column ended as `SMALLINT`, although migrations of one table run in submission order.

**Cause.** A statement attached to any unfinished migration with its text.

**Fix.** `StatementEquivalence.isUndoneLater` plans the table's queue. If the statement would change the layout at the end of the
queue, but not directly after its twin, it is queued. For a statement that changes the layout at each repetition, such as
`ADD KEY (c)`, it compares the columns, indexes, constraints and table options separately, and checks whether the added ones remain
unchanged. The first fix compared only index names there; a model that tested it lost a repeated `ADD UNIQUE (b)`, `ADD CHECK` and
`MODIFY b BIGINT UNIQUE`. Queuing behind every other migration was rejected: a repeated
`ADD COLUMN` would then fail with 1060, although it is promised to attach. Only the primary decides, so no format changes.

**Test.** `AlterStatementIT.queuesTheTextOfAMigrationThatALaterOneUndoes` failed without the fix. `StatementEquivalenceTest` gained
the cases of the new function.

A model that tested that fix found one more case: `AUTO_INCREMENT = 1000`, `= 50` and `= 1000` again left 50, because the counter is no part of a layout. A statement that sets it
no longer attaches if a later one sets it too; a new case of `StatementEquivalenceTest` failed without that.

A model that tested the core found five more. A counter also ends with its column; an equal counter made a statement run twice; a later migration that would restore the change
can fail; and a repetition that could only fail attached although a part of its change was undone, in two forms. Now every step of the queue is compared, counters by value, and a change
counts as undone if an element that it added or changed is lost, or a name that it dropped returns. Such a repetition gets the error that it would get in submission order.
Six new cases of `StatementEquivalenceTest` failed without this.

A model that tested this found two more in statements that cannot be repeated: a column's position, and a clause that had changed nothing. Each clause is now also tried alone; two more cases failed without that.
