# `archive enable` without `--retention` deleted the history beyond 7 days

**Found by** a model that tested the operator's tools, by reading.

**Symptom.** The error after a change of the admin token and the manual's disaster recovery both advise `archive enable`. Without `--retention` it returned to 7 days, and the primary pruned within seconds.

**Cause.** The command sent its default for every omitted option. The manual said so, but no default should delete data.

**Fix.** The command reads the group's settings first, which also works with a primary of 0.3.0. After `archive disable` the group has none, so the primary takes the retention that its timeline has recorded.
That record is the sum of the retention and the backup interval, so a longer retention than the default grows by one interval.

**Limit.** An archive that was disabled under 0.3.0 has no such record, and needs `--retention`.

**Test.** `ArchiveSettingsIT.keepsTheSettingsOfOmittedOptions`.
