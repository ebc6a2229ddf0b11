# `rotate-token` succeeded while a paused node kept the old token

**Found.** A model that tested the operator's commands suspected it from the code, and the model that fixed it reproduced it.

**Symptom.** A node with its own credentials directory was paused during the rotation. The command exited with 0, and the resumed
node accepted the old token.

**Cause.** Every process without an answer counted as stopped.

**Fix.** Only a refused connection shows that. For any other process without an answer, the command finishes all steps, names
the process and exits with 1. Waiting at the first step was rejected, because one lost host would then keep a compromised token valid
everywhere. The cost: while a host of the cluster file is down, every rotation ends with 1.
The first version exited with 4. A model that tested it showed that the documented loop, which repeats the command at that code, then never ended; the test's expected code changed with it.

**Test.** `SecretProtectionIT.reportsRotationAsUnfinishedWhileProcessDoesNotAnswer` failed without the fix.
