# Applying an entry of any size

## Problem

An entry holds row images, and the transaction limit counts only those. Apply expanded them in the heap into index entries
and a migration's converted rows. Deleting 270,000 rows with long keys and 8 indexes ran all five nodes out of memory,
again at every restart. A smaller delete took over 4 s on shared cores, and each primary in turn stepped down for it.

## Options

| Option | Verdict |
|---|---|
| Count the expansion in the transaction limit | Not built. It cannot help an entry that is already in a log, or one that precedes its migration's start in the queue. |
| Write parts directly, and let log replay repair a crash | Not built. Row changes are idempotent, but a build's running checksums are not, and backups and builds could read half an entry before the replay. |
| Keep a checkpoint to roll back to | Not built. It needs two flushes for each entry, and a link for each table file. |
| **Spill parts of 4 MiB to a compressed redo file, then write them under a record that names it** | Chosen. Capture hooks see the same state as for a small entry, and the store repairs itself when it opens. |

The cost is one more sequential write and read, and an fsync for each part. Each spilled or written part counts as progress
for the primary's stall timer.

The first version let a checkpoint start between two parts, so it named a redo file that it did not contain.
`LargeEntryTest` found that; checkpoints and the writing of parts now exclude each other.

## Cut-overs behind large entries

A cut-over holds a table's writes until the earlier ones are applied, which behind a large entry took up to 5 s. Its readiness check also runs on
the apply thread, so a stalled apply kept the hold, and the held clients, without limit.

| Option | Verdict |
|---|---|
| Only a timeout | Not built. Under continuous large writes, every attempt would expire. |
| **First take the permit that large transactions commit under, then hold, with a limit** | Chosen. Small writes continue while the large entry is applied. The limit doubles at each expiry, and a step-down ends the hold. |

In one run of `LargeStatementIT` with 8 clients on a loaded machine, 39 cut-overs held writes for a median of 22 ms and at most 417 ms. Two more attempts were abandoned.
