# `drain` never moved a primary whose preferred successor was low on disk space

**Found.** A model that tested the operator's commands saw `drain` exit with 4 beside a healthy replica. A coordinator did no better.

**Cause.** Both planned the same target after each refusal. A status does not show every reason for which a primary refuses one.

**Fix.** A move off a drained node tries the other eligible replicas, in the order of their balance.

**Test.** `FullDiskIT.drainsThePrimaryAlthoughItsPreferredSuccessorIsFull` failed without the fix.
