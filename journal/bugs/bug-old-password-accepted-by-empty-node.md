# A node with a replaced disk accepted the initial admin password

**Found.** A model that stress-tested nodes changed the password of `admin` and emptied a replica's disk. The old password logged
in there until the replay.

**Cause.** A node that had not caught up distrusted its accounts only for a denial. Its acceptances were as outdated, also after a
restart, on an old disk and on a removed member.

**Fix.** A node that serves no reads refuses every login with error 1290 and the reason, before and after the password check. The
account of the coordinators is exempt, because it does not come from the log. The cost: such a node no longer answers statements
that read no table; `quorate status` and `/health` still work.

**Test.** `AccessControlIT.refusesLoginOnNodeWhoseAccountsMayBeOutdated`.
It failed without the fix.
