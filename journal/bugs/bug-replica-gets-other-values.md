# A MySQL replica silently got other values

Models that tested the connectors and read earlier reports found three cases.

| Script | Cause | Fix |
|---|---|---|
| `connectors/numbering-check-reads-child-table` | `NumberingVerifier` took the transition's first layout, which can be a child's, and read the wrong range of the log. | It takes the numbered table's. A layout that the table got as a dependent now counts as an earlier numbering too. That part has no test: a retry after a rename of the parent already gave 1236 in 0.3.0, and a new statement numbered the rows again. |
| `reports/binary-time-default-breaks-binlog` | The start time was parsed from the hexadecimal form of a binary value. That ended every stream, or gave no time. | `InitialValues` decodes the bytes. A `FLOAT`, which can round the time up, counts last. |
| `reports/replica-shifts-timestamps` | MySQL copies every `TIMESTAMP` through the statement's local time, which maps the second occurrence of a repeated hour to the first. | See below. |

A default of the current time needs only the offset at the start, so that statement now has a fixed offset. A conversion needs the zone's rules, and no single statement can give
its columns two zones. `CutOverSplit` therefore adds one statement that turns the other `TIMESTAMP` columns into `DATETIME` in UTC, and one that turns them back.

Rejected without building: correcting row events, because the log lacks the rows; error 1236, which would stop Debezium too; and refusing the migration.

**Format.** Events of entries below group version 5 stay as they were, so they keep the last two defects, except for the entry that no consumer could pass. The history records the index
at which version 5 begins, and a cut-over's split.

**Cost.** Three copies on a replica, for a conversion in a named zone beside another `TIMESTAMP` column.

**Tests.** `DerivedStatementIT`, `InitialValuesTest` and `AlterQueryTest`. All 90 pairs of five time functions and 18 types were also run once against a replica, without a difference; some are refused.
