# Apply and RocksDB

Every node applies every write on one thread, and the replicas serve the reads, so the store's CPU
time for each operation bounds the write rate and the reads for each core.

All figures are from a 32-core AMD EPYC virtual machine that other jobs loaded heavily. Variants
ran at the same time as their base, once each unless stated. Apply and background times repeat
within about 10%; point reads of the same build ranged from 12.8 to 21.2 µs, so only large
differences in reads mean anything.

```sh
mvn -q package -DskipTests
java -cp 'target/classes:target/test-classes:target/lib/*' \
    io.quorate.store.ApplyBenchmark DIRECTORY 3000000 2000000 10
```

## Roofline

A dependent load from a 64 MiB array takes 205 ns on the test machine (170 ns at 16 MiB, 35 ns at
4 MiB). Inserting a random key into a skip list of 300,000 entries compares about 35 nodes, of
which an estimated 15 miss the cache: 3 µs. The main job's mix changes 1.8 keys a write, so the
floor with RocksDB's memtable is about 5.5 µs a write.

Apply measured 6.3 to 6.8 µs a write (about 150,000 writes/s), 77% of it in the skip list and 11%
in our decoding and key encoding. Flushes and compactions cost another 6 to 7 µs on other threads.
In a five-node group on the loaded machine, where five processes share the cache, the apply thread
took about 19 µs a write at 15,000 writes/s, 64% of it in the skip list. **That is the remaining
bottleneck: at that cost one apply thread stays near 50,000 writes/s, short of 120,000.**

Two redesigns would pass it, and neither was built:

- Inserting from several threads needs one `WriteBatch` each. A flush or checkpoint between them
  would no longer hold the state at one applied index, which verification and backups rely on.
- A B-tree in front of RocksDB would need its own snapshots and merged cursors.

From the start, a batch is serialized in Java and crosses JNI once, apply does no reads, and the
apply thread takes one RocksDB snapshot for each batch, which all readers share.

## Reads

| Change, by itself | Point read (µs), base in the same run | Kept |
|---|---|---|
| Whole indexes and filters in memory instead of partitions in the cache | 11.4 against 12.8; 10.5 against 15.2 | yes |
| `HyperClockCache` instead of `LRUCache` | 14.2 against 21.2; LRU lookups had been 11% of the profile | yes |
| Bloom filter on the memtable | 15.2 against 21.2; 9.4 against 11.2 after the other three | yes |
| Hash index in data blocks | 15.3 against 15.2, for 1.4% more disk | yes, only because it was part of the best combination |
| All four | 9.6 against 21.2 | |
| Index restart interval 8 | 11.0 against 11.2 | no |

Partitioned indexes were the first design, because they keep memory independent of the data size.
Whole ones cost an estimated 0.5% of the file size: 100 MiB for 20 GiB. A memtable filter is
allocated even for an idle keyspace, so only the first 128 keyspaces have one.

The uniqueness check of an insert is a prefix seek, which no filter serves: about 80 µs on the
loaded primary. A prefix extractor would help, but it makes every iterator that forgets
`total_order_seek` skip rows silently, so it was left out. A filter on the primary and a row cache
followed ([request-cost.md](request-cost.md)).

## Writes: what did not help

| Change, by itself | Apply (µs) | Background (µs) | Base in the same run |
|---|---|---|---|
| 16 MiB memtables instead of 64 | 4.6 | 13.6 | 6.4, 5.9 |
| 32 MiB memtables | 5.5 | 9.6 | 6.6, 6.4 |
| 32 MiB base level instead of 256 | 6.8 | 8.8 | 6.6, 6.4 |
| Universal compaction | 6.8 | 7.0 | 6.3, 7.1 |
| `glibc.malloc.hugetlb=1` | 6.7 | 7.1 | 6.3, 7.1 |

Smaller memtables move more time to compaction than they save. Huge pages were a wrong guess: they
cut a dependent load by 15% to 35% in the array probe, but changed nothing here; whether the
memtable's blocks received them was not checked. They did help whole nodes
([commit-path.md](commit-path.md)).

## Keeping RocksDB away from the log's fsyncs

Five benchmark processes loaded rows at full speed for 13 s, while a probe did an 8 KiB write and
`fdatasync` in a prewritten file on the same ext4 file system, which is mounted with `discard`.

| Setting | fsync p99.9 (ms), each run | Time in fsyncs over 5 ms (ms) |
|---|---|---|
| No benchmark running | 5.1 | 114 |
| RocksDB's defaults | 28.2 | 1,463 |
| `bytes_per_sync` 512 KiB (kept; the base of the rows below) | 12.3, 17.9, 11.4 | 375, 628, 336 |
| Direct I/O for flush and compaction | 12.1 | 548 |
| Writes limited to 100 MiB/s | 10.5, 19.0 | 328, 749 |
| Deletions limited to 256 MiB/s in 4 MiB steps (kept) | 5.5, 6.5 | 127, 228 |

The expected cause was write bandwidth; after incremental writeback it was the deletion of
compacted files. The steps truncate a file that may still be open, which failed backfills that read
table files directly; such a reader must expect an early end of file.

## One column family for each index

Ingested files land in the last level of an empty column family, and dropping one frees its space
without compaction. The price is that RocksDB rewrites the options of all column families when it
creates one: with 500 of them, a `CREATE TABLE` blocked apply for up to 355 ms. Keyspace ids are
sequential, so each node creates the next ones in the background, and the primary waits for them
before it appends the entry; its longest apply of a `CREATE TABLE` fell to 19 ms. A replica can still
lag by that creation time during a burst of DDL.

`RocksDB.flush` is atomic only for the column families passed to it, so it could miss one that a
build creates at the same moment. `Store.flush` therefore calls `getLiveFiles(true)`, which flushes
all of them. That was wrong too ([flush-atomicity.md](flush-atomicity.md)).
