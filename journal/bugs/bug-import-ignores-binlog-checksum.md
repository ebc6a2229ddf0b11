# An import ignored the checksums of the binary log

**Problem.** One flipped bit in a table map's database name made the importer skip a row. The change checker reads the same bytes, so it agreed.
MySQL sends events unchecked unless `source_verify_checksum` is on. The source of the library, 0.42.1, shows that it skips the CRC32 with
`InputStream.skip`, which also accepts a truncated event.

| Option | Result |
|---|---|
| Library 0.43.0, which is said to verify | Maven Central, as this build sees it, has nothing after 0.42.1. |
| Require `source_verify_checksum=ON` | A setting of the whole server, and no protection on the way here |
| A checksum over the stream while the library parses | Saves a copy, but a damaged length is then allocated before it is rejected. |
| Read the event, verify it, then parse it | Chosen: `VerifyingDeserializer` |

The algorithm is that of each file's format description, so files with and without checksums can alternate. One bit turns an update event (31) into
a format description (15), which must therefore be validated before it can turn the verification off. A compressed transaction has one checksum, on the
outer event. With `binlog_checksum=NONE` nothing can be verified, and only the comparison of the rows finds damage.

A parse failure, a transaction without an end and a failed decompression were `IOException`s, and so were retried without limit. They now stop the import.

**A case that no checksum finds.** The source reads each GTID event to skip the transactions that the reader has. If the damage produces such a GTID, it sends
nothing, and the import waited forever. `UnloggedGtidMonitor` watched only purged GTIDs, and now watches all executed ones. An idle connection is weak evidence,
because the source also sends heartbeats while it skips, so that takes 5 minutes, or 10 s once any transaction has arrived. The first attempt waited for a transaction
outside the sampled set, which a source without further writes never has.

Tests: `VerifyingDeserializerTest`, `ImportFailureIT.stopsAtDamagedBinaryLog`.
