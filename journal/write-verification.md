# Verifying the writes that follow a read-back

## Problem

The range pipeline reads each range back once, seconds after it was built. The direct writes of the following hours were never
compared with anything, so a lost or wrong one passed the cut-over. Release 0.1.0 compared everything up to one checkpoint near the end,
and nothing after it.

## Options

Only the last was built. The other costs are calculated from [table-files.md](table-files.md).

| Option | Verdict |
|---|---|
| Read the shadow table again at the end | A step that grows with the table, and its own duration is unverified again. |
| Read each changed key back on a background thread | About 48,000 lookups a second at peak load, a queue that the cut-over must wait for, and blind to writes of other keys. |
| Read the old value at each write, to keep a digest of the stored entries | A lookup on the apply thread, which reaches the disk in a large table. |
| **Compare the writes that the store receives with those that the row images require** | A few hashes for each write, no reads, no stored state, and no unverified interval before the cut-over. |

`WriteVerifier` observes every write to the shadow keyspaces inside `Batch`, whoever makes it. It derives the required writes from the
row images by its own code, and compares the two after each row change, so the order of changes counts too. It also requires a queued
uniqueness check for each new unique key.

A crash can take the direct frontier back behind a range whose read-back the manifest has. Replay then writes to the delta, and the
drain runs again, so both are verified in the same way. Reading those ranges again would have repeated all read-backs since the last flush.

It trusts that RocksDB stores a batch, as every table does; `quorate group check` covers that. `WriteVerifierTest` seeds eight defects in
both states, and `ShadowBuilderTest` four foreign writes to a ready table.
