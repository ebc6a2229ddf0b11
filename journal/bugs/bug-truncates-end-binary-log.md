# Many TRUNCATEs left no binary log

**Found by** a model that tested the connectors (`connectors/truncates-end-binary-log`).

**Symptom.** After 850 `TRUNCATE`s of a table with 60 columns, a replica that had every transaction got error 1236, from every node.

**Cause.** The [history](../log-history.md) stores each replaced definition, and was trimmed to 4 MiB. A stream starts at its file's first entry, and only the entries' own bytes ended a file.

**Fix.** From group version 5 on, the history's bytes count toward a file, the history keeps 16 MiB, and trimming spares the last two files. So even one entry with more than 16 MiB of
definitions can be passed. Storing a truncated table as a reference to its successor was rejected: it helps only `TRUNCATE`, and each lookup would follow a chain.

**Cost.** The history can take 16 MiB instead of 4, and more while the last two files do. A consumer that is more than 16 MiB of definitions behind still gets error 1236.

**Test.** `LogHistoryTest.keepsTheLastTwoBinlogFilesFromVersion5AlsoAcrossARestart`.
