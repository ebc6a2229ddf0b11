# A group restore accepted a point inside an import's copy

**Found by** a model that tested the operator's tools: `group-restore-inside-import`.

**Symptom.** `archive restore --to` gave 1,100 of a table's 20,000 rows with exit code 0, although the manual says that such a point is refused.

**Cause.** Only the restore of a table checked the imports.

**Fix.** The restore of a group checks every database. `--allow-unconfirmed` accepts the point, since the other databases may be what is needed.

**Test.** `ImportRegistryTest` covers the check.
