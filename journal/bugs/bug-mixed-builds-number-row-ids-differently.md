# Two unreleased builds converted one migration differently

**Found by** a model that tested [the removal of former key values](bug-dropped-key-values-stay-on-disk.md).

**Symptom.** With replicas on 08203de and the primary on 6e739b6, `DROP code, ADD id INT AUTO_INCREMENT, ADD KEY (id)` gave them different row ids. Later writes left 110 rows instead of 50 on those replicas.

**Cause.** 4fb72978 changed that conversion within group version 3, which all fixes since the last release share.

**Not changed.** No release has the earlier conversion at that version: a member on 6b45cd6 keeps its group at version 2. The changelog warns against mixing unreleased builds. There is no test, because it would need such a build.
