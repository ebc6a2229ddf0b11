# A replayed pass ended the suspension of externally changed tables

**Found by** a model that tested the fixes of `group repair` and of externally changed tables.

**Symptom.** A changed node with a lost log, or an old copy of its data directory, returned 0 of 16,000 rows.

**Cause.** It accepted any pass that started after the end of its own log. Catch-up replayed one from before the change.

**Fix.** The pass must also start at or after the applied index that the primary reports to the restarted node. That costs one request.

**Test.** `ExternalChangeIT.acceptsNoPassThatPrecededTheChange`.
