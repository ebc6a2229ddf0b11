# CHECK constraints and generated columns

## Problem

Ordinary MySQL tables have `CHECK` constraints and generated columns, often on JSON, so they could not be moved in without edits. In a migration, each
node converts rows by itself, on its apply thread too. An expression must therefore have one outcome for a row on every node, within bounded
memory and time. MySQL needs neither, and lets the session's time zone decide `DATE(ts)`.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a virtual value lives | In the row. Apply, indexes, backups and consistency checks need no change, and evaluate nothing. Adding the column costs a rewrite, where MySQL changes only metadata. | Computing it on each read: every replica would evaluate the expression for every index change, for the life of the table. |
| The stored form | MySQL's printed text and the ids of its columns. An operand cannot be renamed alone, so the text stays valid. | A codec for syntax trees: one more format, and `SHOW CREATE TABLE` needs the printer anyway. |
| How `schema` reaches the evaluator | One service interface | A constructor parameter through every class that plans, estimates or builds. |
| Validating a new constraint | A rewrite, as in MySQL. Conflicts, dry runs and verification work unchanged. | A scan that writes nothing. It would save the disk space, but a build tracks its progress by the keyspaces that it writes. |

## Limits that every node agrees on

Functions already record their memory and work, so a migration counts those against fixed limits. Constants such as an `IN` list are computed by
the first row that needs them and then cached, which would make a row's count depend on earlier rows. A row therefore starts with the work of the rows
that filled the cache, and with half the memory. If it exceeds either limit, an evaluation with an empty cache decides.

The first limit on work was 200,000 units for any row. A log entry can hold many small rows, so it is now 5,000 plus the size of the operands. An
expression that nears the limit in every row still slows apply until the migration ends.

Java's regular expressions recurse for each repetition of a group, and whether that overflows depends on the thread and the compiler. Such patterns
need a short column. `Math.pow`, `exp` and `log` may differ among processors, and are refused.

## Cost

Thread CPU time of `RowConverter.convertRow` for one row of 200 bytes: the last three of five runs of a million calls, on a loaded 32-vCPU machine.

| Change | ns a row |
|---|---|
| `FORCE` | 23 to 24 |
| `CHECK (q > 0)` | 126 to 127 |
| `CHECK (state IN (...))` with three strings | 199 to 249 |
| `AS (price * q)` | 197 to 403 |
| `AS (j->>'$.country')`, finding the member with a stream | 1,370 to 1,782 |
| The same with a loop | 632 to 853 |

Stored JSON is normalized text, so a path skips bytes in it and builds no tree. That text cannot hold MySQL's decimal and date scalars, which is
why the functions that build documents are refused.

## What the comparison with MySQL 8.4 found

- `COALESCE` of JSON values converts to a number as text, where a column converts as JSON. That use is refused.
- `JSON_KEYS` alone does not treat an object as an array of one element, and `JSON_CONTAINS` finds an object in nested arrays.
- `JSON_VALUE ... RETURNING DECIMAL(5,1)` stores 9.96 in a wider column, and rounds only for display.
- Two differences were in all statements: `latin1` text assigned to a binary column kept its UTF-8 bytes, and a `TEXT` column that was read as a number
  gave a warning, and so an error in a write.

After those fixes, seeds 1000 to 1249 of `ExpressionDifferentialIT` compared 26,254 JSON statements without a difference. Seeds 2000 to 2219
compared 19,237 statements on stored expressions. None gave a different value, and six differences remain:

| Count | MySQL | Quorate |
|---|---|---|
| 4 | Fails on a generated value of an `INSERT` that also omits a required column | Error 1364 for that column |
| 1 | Rejects an `ALTER` with 1264 | Rejects it with 3819 |
| 1 | Rewrites `0 <> date` to a zero date, and then cannot alter its own table | Alters it |

## Rules and constants at commit 76fbdddb

| Change | Method |
|---|---|
| Drop a constraint or a generated column; `NOT ENFORCED`; make a `STORED` column ordinary; add a column whose default satisfies its constraint; lengthen a text or `ENUM` operand | `metadata` |
| Index a generated column | `index_build` |
| Add or enforce a constraint; add or change a generated column; any other change of an operand's type | `rewrite` |

A row that violates a constraint, or whose generated value cannot be computed or stored, does not fit.
So does, with error 1041, a row whose expressions need more than 24 MiB, or more work than scanning 5,000 rows plus one for each byte of
their operands, up to 200,000. If the new expressions take a node more than 1 s of processor time for the rows of one concurrent transaction, plus
10 µs a row and 50 ms a megabyte, that node queues the remaining rows on disk and evaluates them between other writes. Its build waits, and is not ready, until
the queue is empty. Below group version 3, a restart meanwhile starts the build again.
The primary commits such a transaction at once, but answers it only after the queue is empty and as much time again has passed, plus 1 s, or when the migration ends.
Many smaller transactions discard no build. While the expressions take over 250 µs a row, the primary spaces its replies to the table's commits,
by at most 10 s, so that they take about half of the time in which the group applies writes.
