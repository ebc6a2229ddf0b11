# A child's migration rolled its parent's finished build back

**Found** by a model that tested migrations. The script is `migration/child-migration-rolls-back-parent`.

**Symptom.** A child's migration was submitted between the decision to cut its parent over and that entry. The parent rolled back with error 3572.

**Cause.** Only the primary's decision checked the children, and apply turned every error of a cut-over into a rollback.

**Fix.** From group version 5 on, apply rejects such a cut-over entry, as it does after a pause. The build stays, and the primary decides again.

The script then showed a second race: the child's statement got error 3734, because the planner read the child before the parent's cut-over and the parent
after it. It now reads both from one catalog. Only the script covers that.

**Test.** `StoredMigrationsTest.keepsTheBuildIfAChildMigrationPrecedesTheCutOver` failed without the fix.
