# Check of the archive

A model that did not write the feature followed its manual on local processes, with a directory and with SeaweedFS 4.18. Each run was made once.

| Run | Result |
|---|---|
| 18 random points of one writer's own record, with a base backup every 4 s: `ADD FOREIGN KEY`, cascades, cut-overs, a revert, a replica paused through two migrations, kills of the primary and of a node that was writing a base backup | Equal rows |
| The primary killed during a table's load; points before and after `group recover`; a truncated newest manifest | Equal rows, the last from the earlier base backup with a warning |
| A rolling upgrade from 0.2.0 with a postponed migration, then `enable all` on two groups over HTTPS; a 15 MiB entry in the small profile | Equal rows. No file of the nodes had the key or the S3 credentials. Before the upgrade, `enable` exits with 2 and "unknown path". |
| A point while an import follows MySQL 8.4 | Equal rows |
| 700 MiB of writes to one node on a file system of 700 MiB, with the archive away | No write failed, and 439 MiB stayed free. An alert, then a gap whose points are refused, and a new base backup. |
| A wrong key; a wrong S3 secret; a missing bucket | Errors that name the cause |
| `ArchiveHistoryIT` and `ArchiveFaultIT` on two cores beside a busy loop | Passed, in 100 and 53 s |
| The `micromamba` command of `.ci/run`, with an empty root prefix | Installs one package, from conda-forge |

| Defect, now fixed | Found by | Test |
|---|---|---|
| A primary whose log lacked entries left a gap, although replicas had them | The author | `ArchiveFaultIT` |
| A table that an import had partly written would be restored without an error | Reading | `ImportRegistryTest` |
| `--until latest` took another generation's newer entries instead of the running group's | Reading | `RestorePlannerTest` |
| After a flush of over 10 s, `latest` was older without a warning, and the present was refused | Reading | `ReadingCommandTest` |
| Without the key file, `enable` created another key and said to keep it, which invites overwriting the saved one | A run | `ArchiveFaultIT` |
| An HTTPS server with a private authority could not be used | Reading | `S3StoreTest` |
| `+0100`, `UTC` and a decimal comma were refused | A run | `ReadingCommandTest` |

A table's load does not pass admission control or the limit on bulk writes, so it is never refused or paced; it was not run beside an overload.
No run confirmed that a left-out node with staged writes was asked for a base backup. The code refuses it.

## Changed tests

| Test | Verdict |
|---|---|
| `StoreTest.refusesNewerFormats` | As strict: 4 is again the first unknown payload format, and the assertion is unchanged. |
| `BinlogBenchmark` | As strict: `OrderWriters` has the same table, statements, rate, seeds and result names, and a writer's failure still fails the run. |
| `ArchiveFaultIT.keepsWritingThroughAnOutageAndClosesItsGap`, changed in this check | Trimming only the primary's log now leaves no gap, which it asserts. Its former assertions follow a trim on every node. |
