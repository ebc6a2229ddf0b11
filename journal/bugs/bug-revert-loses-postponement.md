# The revert of a postponed migration from group version 1 cut over at once

A model that tested the operator's tools started `ADD w INT` with `--postpone-cut-over` on 0.1.0, upgraded, completed it and reverted it. The revert did not inherit the
postponement, and dropped the column at once.

**Cause.** A revert reads `wasPostponed`, which only a submission at version 2 or later set, because the record of version 1 has no such field. `complete` clears the only
other copy, in the controls.

**Fix.** At group version 3, a control entry first copies the postponement from the controls into `wasPostponed`. The format is that of version 2. No attempt failed.

**What cannot be fixed.** Below version 3, a member may run an earlier release. It applies `complete` by clearing the flag, no entry that it can decode sets `wasPostponed` on an
existing migration, and it may later be the primary or the source of every snapshot. Its record then equals that of a migration that was never postponed, whose revert must not wait, so no
rule can be right for both. The changelog tells operators to pass `--postpone-cut-over` for those. A rollout's revert takes the postponement from the coordinator's own record.

**Test.** `StoredMigrationsTest.recordsThePostponementOfAVersion1MigrationAtItsCompletion` failed without the fix. It also checks that versions 1 and 2 keep their behavior.
