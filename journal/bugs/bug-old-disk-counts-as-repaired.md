# A node with an old or empty disk served the copy that a repair had rejected

**Found by** a model that tested the operator's tools (`operator/harness/run_repair`, seed 6), once, with a node that was erased during `group repair`.

**Symptom.** A node that returned with a disk from before the repair served the rejected rows until the next check reached them. An erased one did so if the whole log remained, and gave another copy than the chosen one.

**Cause.** The log records which nodes a pass has compared by their names. The node replayed that entry, and took it for its own.

**Fix.** `ComparisonRecord` keeps the index at which the present tables last gave a digest or came from a snapshot. A node that applies an entry which counts it as compared, and has no such index since the choice,
acts as after another program's change: it serves after another pass. No message or entry has changed.

**Rejected.** A storage id in the entry: an old disk has the same one.

**Cost.** One more pass for such a node, also if it restarts between its last digest and that entry.
My first version could so suspend the chosen node, which may be the only candidate. Its tables now count if they have applied the choice at its start.

**Regression.** A model that tested this fix found that a rolling upgrade from 0.3.0 stopped a group whose repair waited for an absent node (`tester2/upgrade-during-repair-stops-group`).
0.3.0 writes no `compared-index`, so the next check state suspended every compared node at once. Tables whose stored state has their coverage now need no file.
A crash can lose that state too, so a node that lacks only the record also stands for election once every voter is suspended, damaged or awaited by the repair.
Only a minority of such nodes waits for an absent voter that the repair has compared, which may have the only chosen copy; a majority elects a primary, as in 0.3.0. Tables that another program has opened wait as before.

A crash of a whole young group did the same (`tester2/crash-after-repair-stops-group`): unflushed tables start at index 0, which deleted the file. It is now lost only with the tables' directory,
so `ComparisonRecordTest` deletes that directory to model the loss.

The same model read two more defects. The file was in the data directory, so it vouched for an old `tables/` volume; it is now stored with the tables.
Deleting it whenever the tables precede the choice was rejected, because that is also their state after a crash. And a failed write of the marker left the node in service; the store now keeps the mark in memory.
A restart before the next pass can lose such a mark.

**Limit.** A member with a new name that replays the whole log gets the copy that the log gives, until a check compares it.

**Tests.** `MissedRepairIT`, `ComparisonRecordTest`, `ExternalChangeTest.keepsAMarkThatCannotBeWrittenInMemory`.
