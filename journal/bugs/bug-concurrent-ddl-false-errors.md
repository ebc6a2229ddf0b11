# Concurrent IF EXISTS, IF NOT EXISTS and TRUNCATE statements got false errors

**Found by** a model that checked recorded client histories.

**Symptom.** Of two equal statements within one commit round trip, one got 1050, 1007, 1008 or 1146.

**Cause.** Both were planned against the same applied catalog, and apply rejected the second entry.

**Fix.** The [schema lock](bug-truncate-and-drop-hit-renamed-table.md) plans the second after the first is applied. If a cut-over or an import has
changed the catalog and the entry is rejected, the statement is planned again.

**Test.** `ConcurrentDdlTest.runsStatementAfterUncommittedDdl`, which fails at 6b45cd6.
