# A node with a linked `tables/` never started after an unreadable sector

**Found by** a model that tested storage faults: `storage/unreadable-sector-stops-node-with-linked-tables`.

**Symptom.** Every start exited with `Input/output error`, instead of rebuilding the tables.

**Cause.** `ReadErrorProbe` listed the files with `Files.walk`, which does not follow a link at its root. It found no unreadable file, so the error counted as transient.

**Fix.** `DataDirectory.listTableFiles` lists them. It also omits quarantined copies and the links of builds and snapshots, which would make one bad sector look like a failing disk.
`credentials export` had the same walk in its check for another host's keys.

**Test.** `NodeStorageTest.linksTableFilesIntoEveryWorkDirectory` checks the listing through a link.
