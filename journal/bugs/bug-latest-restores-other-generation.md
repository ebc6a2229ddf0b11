# `--until latest` restored another generation

**Found by** a model that tested the operator's tools: `latest-restores-test-copy` and `latest-restores-replaced-generation`.

**Symptom.** With exit code 0, production got the data of a restore test's copy. After a move of the archive and a restore, it got the generation that had been replaced.

**Cause.** Without a running primary, `RestorePlanner` took the timeline with the latest commit time.

**Fix.** The cluster file's `generation` names the timeline then, and an archive of this cluster that lacks it is refused. If nothing names one, `latest` needs `--group-id`
among several, and so does a point that only a timeline has which began while an earlier one continued. Choosing the newest of timelines that do not overlap was rejected:
a rehearsal during production's outage looks the same.

**Tests.** Two new cases of `RestorePlannerTest`. Its `needsAChoiceBetweenGenerationsThatBothHaveThePoint` asserted the wrong choice for `latest`, and now expects the refusal.

A model that tested this fix found a regression, `second-restore-at-standby-uses-test-copy`: a test had written its own `generation` into the standby's file, so the real restore took the
test's data. The file now counts only if the archive does not dispute it. `time-restore-uses-older-test-copy` showed that a copy can also be older than the current generation; any time
from the start of the later of two overlapping timelines now needs a choice. Each has a case in `RestorePlannerTest`.

`latest-restores-test-copy` exits with 2, because it treats the refusal that its report allows as a harness error. That tester confirmed the refusal, and that `--group-id` restores every row.
