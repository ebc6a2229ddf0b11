# With S3, the archive's commands failed as the manual writes them

**Found by** a model that followed the manual as an operator: `operator/archive-commands-lack-s3-options`.

**Symptom.** After `enable --s3-options-file`, `status`, `changes` and `restore` asked for the endpoint.

**Cause.** `enable` saved the key and the location, but nothing about the options.

**Fix.** It saves the file's path for that location, as the last default. A copy was rejected: it would duplicate a secret, and outlive its rotation.

**Test.** `ArchiveHistoryIT` now omits the option after `enable`, and failed without the fix.
