# Reading committed entries later

**Problem.** A binary log and a log archive both read entries long after apply. In 0.2.0 that was impossible in general: a row image
needs a definition that a cut-over or `DROP` has removed, a committed entry may have been rejected without a trace, no entry has a
time, only the replication thread may read the log, and the log is trimmed as soon as no member needs it. Every node must give a reader
the same answer, so the additions are part of group version 4. [The binary log](binary-log.md) uses them.

The options below were compared by reading the code. None was timed.

## Commit time

| Option | Result |
|---|---|
| A field of `LogEntry` | Changes the log frames and the replication messages, neither of which the group version governs. |
| A separate clock entry every few milliseconds | A restore to a time would be imprecise, and an idle group would write. |
| Builders reserve the field, and the primary fills it in place | No copy, but seven builders and the nested payload of an import would need the group version. A caller that submits one array twice would change an entry that the log cache still holds. |
| The submitter copies the payload with a field, and the replication thread fills it | Chosen. One copy and one clock read for each entry, and 8 bytes. The copy of a large entry replaces the builder's buffer, so the peak memory stays. |

The time is the maximum of the wall clock and the previous entry's. A new primary takes that from its store, which is enough because it
accepts entries only after it has applied all earlier epochs. The entry that raises the version has a time, and so do those that follow it
before it is applied. A wrong first guess was to remember "timing has begun" for the process: if that entry is truncated, the same node would
send the new format to 0.2.0 in a later epoch. It is remembered for one epoch.

**Limit.** After a primary's clock was far ahead, the time stands still until the clocks reach it. A time that never decreases cannot avoid that.
Nothing else depends on it, and in particular no trimming does.

## History

`HistoryRecorder` compares the catalog before and after each entry, so no handler has to report a change, and two changes in one entry give one net
transition. It stores a definition only when the catalog loses it. That needs no copy of the catalog at the raise, and gives a simple trimming rule:
an accepted write precedes the entry that removes its definition, so the definition is deleted with that entry's record. A rejection stores no message,
whose text may differ between releases.

| Trim by | Result |
|---|---|
| The log's base | Differs between nodes. |
| Age | Unbounded under much DDL, and stops with the commit time. |
| An entry from the primary | Needs a periodic task, and is unbounded while that fails. |
| Size, in apply | Chosen: 4 MiB, or 16 MiB while a hold covers the oldest record. Each record counts 256 bytes more, which bounds their number. Group version 5 [keeps more](bugs/bug-truncates-end-binary-log.md). |

The start index tells a reader when the log is longer than its history. The records are ordinary replicated metadata, so snapshots and backups have them, and
the consistency check includes them in its digest of the metadata. They are absent below version 4, so that digest still equals the one of 0.2.0.

## Retention holds

A hold names an index and a log size. A member's need is all or nothing, but a hold that exceeds its budget keeps the newest part, since another consumer may
be further ahead. Below the retention threshold of free space, the log shrinks by exactly the shortage, down to nothing. My first test expected the whole
hold to be dropped at once; the policy was right and the expectation was not.

## The reader

`CommittedLogReader` opens the segment for each call. A cached handle would keep a stale read window at the growing tail, and the space of a deleted file.
Three cases could return a wrong entry:

- An entry can be committed and applied before this node has written it, while the file still has the uncommitted entry that it replaces. The bound is
  therefore the lower of the commit index and the index that is durable since the last truncation. The applied index is no bound: a snapshot can raise it above a stale tail.
- A file can be reused during the read. Its salt then differs, and the segment has left the chain, which tells trimming from damage.
- A superseded segment keeps its truncated entries, so a read ends at the next segment's first index.

`CommittedEntryDecodingTest` decodes every row of a log across a cut-over, a rename, a truncation, a dropped database and two rejected entries.

Changed tests: `StoreTest.refusesNewerFormats` uses payload format 3, because 2 now exists.
