# One flipped bit in a table file stopped a node, or every migration

**Symptoms.** A bit in the footer's meta index length made the direct reader allocate 1 GiB, and the node exited. A bit in a data block made each
`ALTER TABLE` fail with error 1815, and no failover followed.

| Cause | Fix | Test in `TableFilesTest` |
|---|---|---|
| `SstFile` did not verify the footer's checksum. The footers of ingested files (format 5) have none. | Verify it, and refuse a block that exceeds the file | `readsCorrectlyOrRefusesAfterEveryBitFlipInTheFooter` |
| `RangeSplitter` and `KeyspaceCursor` reported a failed read without recording it | `KeyspaceIterator` records it for every caller | `marksStoreAsDamagedIfARangeSplitReadsADamagedBlock` |
| After a failed direct read, RocksDB's iterator had to confirm the damage. It caches each file's footer and index, so it saw none there. | RocksDB opens that file again and verifies all of it | `marksStoreAsDamagedIfOnlyTheDirectReadSeesTheDamage` |
| `format_version` and the checksum type were RocksDB's defaults, which an upgrade could raise beyond the reader | Both are pinned | The existing comparisons with RocksDB |

Marking the store as damaged without RocksDB's confirmation was rejected: a defect of the direct reader would quarantine every node at once.

**Sequence numbers of ingested files.** Their entries store 0, and the MANIFEST has the file's number. The suspicion was a stale row. That cannot
happen, because the reader orders sources by level and never by sequence number, and RocksDB ingests a file above all data that it overlaps.
The reader could return a row that is too *new*: that of a file ingested over older entries after the read view was opened.
`hidesFileThatWasIngestedOverOlderEntriesAfterTheSnapshot` showed it. By reading, builds never do that, because they ingest only into empty ranges, where the number is 0
for RocksDB too. The reader now skips a file whose smallest sequence number is above the snapshot's.
