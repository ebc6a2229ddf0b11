# One ALTER TABLE on rows of 15 MB ended every node

A model that tested the limits rewrote 16 rows of 15 MB with `node_memory: 1GiB` (`limits/rewrite-of-large-rows-exhausts-heap`).
All nodes exited with `OutOfMemoryError`, and again after each restart.

Eight tasks ran whatever the size of the rows, and each held a row in its cursors, `RowEntries`, `SstWriter` and `BlockCompressor`.

Tasks now reserve memory before they read or convert a large row ([design](../build-memory.md)). So do dry runs, the scan for
notes, the checks of suspects and the worker process. A build no longer keeps a large row that apply has captured.

`MigrationMemoryIT.rewritesAndSortsTheLargestRows` shows it. `BuildMemoryTest` and `TableFilesTest` cover the parts.
