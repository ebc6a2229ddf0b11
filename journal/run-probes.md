# Probing many runs for one key

**Decision: a row lookup probes the filters of all runs together, from flat arrays and with one cache line for each run. The roots of a large file stay on the heap.**
With 22 to 24 files in level 0, lookups fell from 24% of a replica's SQL time to 16%. In a leveled tree they fell from 13.6 to 12.2%.

## Problem

[Tiered merges](migration-compactions.md) add runs to the table that clients read. `ReadBenchmark` had priced a run at 0.4 µs, but a real node paid about twice that,
because its processor caches are cold: a probe followed a dozen dependent pointers, from the list of files to the filter's bits. [read-profile.md](read-profile.md) has the method.
For the runs, both replicas had automatic compactions disabled for a few minutes. **The machine was loaded,** with a load average of 60 to 150 on 32 processors.

## Options

Lookups as a share of the SQL threads' samples, against release 0.3.0 on the other replica at the same time. Each row includes those above it.

| Change | Files in level 0 | Before, % | After, % |
|---|---|---|---|
| No cursor for a run that its filter excludes; key prefixes of files and roots in arrays | Leveled | 15.6 | 15.1 |
| One `FilterDirectory` for each run; the cache's slots, then the lines, are loaded for all runs first | About 20 | 22.7; 25.7 | 18.8; 21.5 |
| Cached blocks start at a cache line, and a partition's number of probes is in its slot: one line instead of four | 23 | 25.5; 24.0; 24.8 | 20.2; 18.7; 19.3 |
| **The lines are loaded in a loop that does nothing else** | 23 | 23.7; 23.8; 23.9 | **16.6; 15.9; 16.0** |
| The same | Leveled | 14.1; 12.9; 13.7 | 12.1; 11.9; 12.6 |

The last two rows also have [fewer lambdas](read-profile.md#changes), which raises every other share by a fortieth. With 27 to 29 files, a read took 156, 152 and 141 µs before, and 135, 131 and 124 after.
A run now costs a lookup about 0.25 µs, and as before 0.008 disk reads.

**Wrong guesses.** The allocations for each run were not the cost, so the first step gained nothing. And the processor did not overlap the loads of the second and third:
with its bounds checks, an iteration was probably too long for two to be in flight. Those loads took 6.1% of the time, and take 2.3% in their own loop.

`ReadBenchmark` with 14 files in level 0 showed no gain from the third step: 24.5 and 25.8 µs for a point read, against 19.3 to 23.0 before, at a load average of 180 and with the compilers included.
In two profiles of it, lookups were a fifth smaller relative to the benchmark's own code. Its disk reads were equal.

## Large files

A root above 4 KiB was copied from the cache for each probe, and one above 64 KiB sent the lookup to a worker. A merged file has that from about 3 GB on. A file from 128 MiB on now reads its roots when it is opened,
if each is below a 2,048th of its size. Keys of about 80 bytes exceed that by our estimate, and then have the former limits.

## Limits

- The directory compares eight bytes. Where they equal a partition's bound, as for a large tenant in a key `(tenant, id)`, the run is probed by its cursor.
- **A scan still visits every run.** With an index in 17 runs, a request of the mix took 1.6 disk reads instead of 1.3, and with 27 runs 2.0. With 100, the replicas served under a third of the load.
  A filter of prefixes would need their length for each index, and either an option that changes all of RocksDB's iterators or a second pass over each file. It was not built; in a leveled tree all seeks are 3% of the time.

## Tests

`ManyRunsLookupTest` compares lookups in 14 runs with RocksDB, and `LookupPropertyTest` passed 24 seeds. Each of these mutations failed a test: trusting a bound that equals the key's first eight bytes,
leaving a large root on the disk, and losing the number of probes when a block is renewed. The test of the large root also showed that the first version had compared the root's compressed length with the limit for small ones, and so kept some in neither way.
