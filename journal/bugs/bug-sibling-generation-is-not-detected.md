# A consumer of an abandoned generation continued silently

**Found by** a model that tested consumers of the binary log (`connectors/sibling-generation-is-not-detected`).

**Symptom.** After a second restore of one backup, a replica kept the transactions of the first restore.

**Cause.** Only the sources in the data's lineage were examined. Any other counted as another server's.

**Fix.** Every generation continues the numbers of its predecessor. A Quorate source outside the lineage that starts directly after the client's last number of a source inside
it is therefore discarded. That also covers a return to an earlier generation, and generations of 0.3.0.

**Rejected.** Refusing every unknown Quorate source: a replica may read several groups. Recording the replaced id from the cluster file: it names only the last of several restores.

**Limit.** If the same client reads another group whose source ends at exactly that number, the unknown source counts as that group's successor.

**Test.** `GtidNumberingTest.findsTheTransactionsOfGenerationsOutsideTheLineage`.
