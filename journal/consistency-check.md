# Finding nodes that differ

**Problem.** In 0.1.0 a stalled flush could leave tables empty on a node that counted as verified. Nothing noticed: the node served reads,
was backed up, and as primary wrote row images that corrupted the indexes of healthy nodes.

Only the chosen options were built; the others were rejected by reasoning, without measurements.

| Comparing at one log index | Verdict |
|---|---|
| One snapshot or checkpoint for a whole pass | Pins the files of 600 GB for hours, and a restart loses the pass. |
| Checksums that apply maintains | Slows every write, and describes what was written, not what the disk holds. It would miss this fault. |
| A digest computed by apply at a log entry | Stalls apply for the scan. |
| A log entry that only opens a read view; the primary then requests digests | Chosen. Apply writes its batch early and increments a counter. A difference can be examined in the same view. |

| Rows against indexes | Verdict |
|---|---|
| Compare digests of expected and stored entries | Needs the whole table at one index. Backups have that, and use it. |
| Look up each entry | Chosen for the command, until [sums that follow the writes](sequential-check.md) replaced it. Random reads are too slow for the background, which samples. An index that is damaged on a minority still differs between nodes in every pass. |

**Decisions.**

- A majority is not always right: a damaged node's snapshot damages its receiver. A minority with extra primary keys is therefore not repaired.
  At first it also kept serving, which let it return rows that no other node had, and become primary. It is now quarantined.
- Three ranges can name three different minorities, and so every node. Extra rows therefore quarantine a node only while a majority remains.
- The operator's choice is one node in the replicated state, which replaces the majority in every comparison until the repairs end. Releasing a node
  locally would last only until the next pass, and a choice that only the command held would lose against the background check.
- A repair first waited a fixed 5 s for the pass to find extra rows elsewhere, although a pass can take weeks. It now waits for a whole pass that
  starts after the verdict. That pass is not paced, and repeats a range that the node misses, because one miss would otherwise cost hours.
- Digests that decide a verdict omit index entries that match no row. A damaged primary leaves such entries on the *healthy* nodes, and a node without them must not be "repaired".
- Each node ends a range by its own budget, so the primary never scans first. If the ends differ, the range is repeated up to the lowest. An empty table on the
  primary thus cannot make the others read their whole table in one view.
- A node with a corrupt file used to stay eligible as a last resort ([table-repair.md](table-repair.md)). It now does so only while every reachable node is damaged.
- The command holds its own position, so it needs no state on the primary, survives failovers and ends with its process.

**Backups.** Comparing the copy itself with other nodes would make a majority keep a checkpoint of one exact index for hours. The command instead
runs a pass before the copy, and [another after it](bugs/bug-silent-damage-is-served.md) for damage that arises between the two. A pass can be answered from the block cache while the file is
corrupt, so a copy with a wrong block checksum makes the source verify its files.

**Cost.** One million rows of 150 bytes with one index, small profile, one run each on a loaded machine. A replica's process used 4.8 s of CPU time for a pass
with sampled lookups, and 28 s for one with all. At the sampled rate, a background pass over 3 billion such rows takes one to two weeks. Lookups first opened an
uncached cursor each, which checked 16,000 entries/s; point reads that skip the row cache check 37,000.
