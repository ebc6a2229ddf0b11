# During a rolling upgrade, `status` advised a recovery from a deposed primary

**Found by** a model that tested the recovery fixes (`mixed-status-advises-deposed-primary`). No release has it.

**Symptom.** Beside a survivor of 0.3.0, the advice named a deposed primary with a long uncommitted tail. The recovery kept 0 of 20 acknowledged rows.

**Cause.** A node of 0.3.0 reports only its promised epoch, an upper bound for that of its last entry. `RecoverySources` therefore ignored every epoch, and compared indexes.

**Fix.** Survivors are compared in pairs. A reported log epoch always counts. A promised epoch counts if that node has also committed more than the other, so a promise
alone still decides nothing. The advice and the refusal of `group recover` share this rule.

**Limit.** The statuses of 0.3.0 cannot decide every case: a restart can lower a commit index, and a deposed primary can learn the later epoch. Beside such a node, `status` and
`group recover` call the choice an estimate, and ask for this release on it, which makes the comparison exact.

**Test.** `GroupReportTest.advisesRecoveryFromLaterEpochBesideNodeWithoutDataState`.
