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

## Rules and constants at commit 76fbdddb

The command continues across failovers. It uses one low-priority thread on each node, within the processor and disk budgets of a migration's build.
It reads every index sequentially, and compares it with the rows by sums of hashes. If those differ, it prints `rescanning` and reads that table again to locate the entries.
It does the same if no node has read all of a table, or if the table's indexes have changed meanwhile.

Below group version 4 it looks up every entry instead, which is too slow for a large table. There, `--sample-indexes` avoids most of those random reads.

If a table is rewritten during its comparison by this command, a backup or a repair, that comparison starts again. The table's next rewrite then
waits before its cut-over until the comparison ends or has made no progress for 5 s; `migration show` names the reason.

### How nodes are compared

The primary logs an entry, at which each node opens a read view. For about 100 ms the nodes compute digests of the same key ranges, each
of at most 4 MiB, and then close the view. Scans add nothing to the node's caches, and lookups only to the block cache.
The databases, table definitions, accounts and events are compared as the rows of one more table.

| Background check | |
|---|---|
| Pace | About 2% of one thread's time on each node, with a minute between passes. By extrapolation, a pass over 3 billion rows with one index takes one to two weeks. It pauses for the first 5 minutes in which the primary builds a shadow table. |
| Order | The first range of every index comes first, and is repeated after a promotion and every 10 minutes of a long pass, so an emptied table is found early. |
| Start | 10 s after a promotion. The first ranges of a group's first pass get 20% of the time. |
| Idle group | After a promotion or a snapshot, a whole pass runs without pauses while every node serves under 10 requests a second and builds no shadow table. |
| Position | Saved in the log every 30 s. The next primary continues there. |
| Rows against indexes | Every entry of an index's first range, and then one in 256, a different sample in each pass. |

`quorate_check_unfinished_indexes` show the progress. An alert ends when a later scan of the whole index does not repeat it, or the index is dropped.
`extra_rows` and `no_majority` outlast a rewrite of their table.

A node that could not read a file verifies all its table files, and returns to service without a repair if they are readable and intact.
A quarantine for a corrupt or unreadable file also ends after 10 s in which a majority responds and no intact voter serves reads under a primary.

A node that differs is repaired only after a whole new pass has found no row that only it holds. That pass runs without pauses, also during
builds, and continues across failovers.
The primary permits one repair at a time. The node hard-links its tables to `quarantine/tables-TIME`
and installs a peer's snapshot, for which it needs free space of the tables' size. The last two copies stay until you delete them.

A node that is quarantined for a difference, that `no_majority` names or that a running repair has chosen installs no snapshot to catch up. If the log no
longer holds what it lacks, it stays out of service with an alert until you choose the copy of another node.

Different nodes can differ in different tables. The check never quarantines the last intact voter, and quarantines for extra rows only
while a majority remains. It reports `no_majority` instead.

### Snapshots

From group version 4, a node that has installed a snapshot and caught up refuses reads with error 1290 while it is compared with the other nodes: for about 5 s, or up to 30 s if the group is too slow to compare the first ranges by then.
An idle group compares as much as fits in that time, and one with traffic the first range of each index. The node does not wait in a group without a primary or with
fewer than three members, and it can be promoted meanwhile. Until a third node has confirmed all of the snapshot, the node and one other voter cannot
overrule a voter: the finding is `no_majority`.

### Tables that another program has opened

A starting node detects that another program, such as RocksDB's `ldb`, has written to its tables or compacted them; a mere open has no effect. The node then counts as *opened*. It refuses reads with
error 1290, cannot be promoted and is no source of snapshots until a pass without pauses has compared it. It keeps its vote. Where
nodes differ, a copy wins only with a majority of all voters and of the unopened ones. Otherwise the finding is `no_majority`, and no later majority
overrules an opened node in that index. Only the unopened nodes serve, **even if they are the damaged ones**, until you choose the right copy.

If every voter was opened and all of them run, they serve during that pass. Otherwise, a group in which only such nodes run has no primary until you
start another node or choose the right copy.

### Choose the right copy

```sh
quorate group repair g1 --from g1-n4     # --yes
```

The group compares every node with that one, and replaces the tables of those that differ, one at a time. Only the nodes that agree with it serve
meanwhile. `quorate status --problems` lists the repair until it ends; then run `quorate group check g1`.

The chosen node must be a voter that can be promoted. It first verifies its files, for which the command waits up to `--timeout`.
If it lags, is left out, or has a full or stalled disk or a file known to be corrupt, the exit
code is 3 and no repair starts. If the repair finds a range that the node cannot read, it keeps the other nodes' copy of that range, provided that they
all agree. If they differ there, or all differ from the corrupt node elsewhere, choose another node.

The chosen node is the primary when the command returns; if that takes over 15 s after the choice, the exit code is 4. Until a whole pass has
compared another node, that node refuses reads with error 1290, cannot be promoted and is no source of snapshots. So during the first pass,
the chosen node serves all reads, and **the group has no primary while that node is down**. Start it, or run the command again for another node.

The repair waits for a node that was absent or over 2 s behind. A replica that the primary cannot reach does not learn of the repair, and
serves its earlier rows for up to 30 s, like any replica that is cut off.

The chosen node may be quarantined, and then serves again. To see both copies before you give up either, dump the table from the majority, repair from the
node with the extra rows, and compare.

If a majority runs but every node of it is quarantined or not yet compared, the group has no primary. Start a node with the chosen copy, or run the
command for a running node, which then becomes the primary. Without a majority, `group recover` accepts a node that is not yet compared.
