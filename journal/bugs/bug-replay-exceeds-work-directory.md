# A restore that replays a change of the primary key runs out of space

**Found** by a model that tested recovery. The script is `recovery/replay-exceeds-work-directory`.

**Symptom.** With 2.3 times the group's size in the work directory, a restore passed its check and failed late in the rewrite. It succeeded with 3.6 times. No data is lost.

**Cause.** `RestoredState.loadBase` asks for twice the base backup. The repeated build holds the source, its sorted runs and the new table at once.

**Open.** No fix was tried. A refusal before the download needs the migrations of the log and an estimate of their builds, and the log is read only after the base.

**Test.** `RestoreSpaceIT` is the expected failure.
