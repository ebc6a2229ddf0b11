# `archive enable` sent the log to an empty mount point

**Found by** a model that tested the archive: `recovery/enable-hides-missing-mount`.

**Symptom.** With the archive unmounted on the primary, `enable` ended the alert, as the alert advised. The log then went to the local disk.

**Cause.** `enable` created a descriptor wherever none was. The primary never noticed that it could not see the bases that replicas reported.

**Fix.** `enable` of the group's current directory needs its descriptor; a lost archive is disabled first. A base that the primary cannot list is an error, which also covers
a first `enable` on hosts with different mounts.

**Test.** `ArchiveFaultIT.createsNoSecondArchiveInAnEmptyMountPoint` failed without the fix.
