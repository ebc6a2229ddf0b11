# Bugs in the commands and the coordinator

| Bug | Found by | Fix |
|---|---|---|
| Status reported healthy nodes as unreachable when the client was slower than its timeout. | Status of 1,000 mock listeners over TLS | The deadline moves while the batch progresses ([fleet-status.md](../fleet-status.md)). |
| The rollout ETA was several times too high during a canary, and later followed one group's outlier. | Progress lines of 7-group and 120-group rollouts | Median group duration and the concurrency limit. |
| A port was in use although it was reserved. The lock file was in `java.io.tmpdir`, which processes need not share. | A failed bind while several builds ran | One lock file in `/tmp`. |
| The guide's command for hosts without systemd named a witness directory that need not be on a tmpfs. | Following the guide on five hosts | It uses the default directory. |
| Small nodes lost the primary role during bulk loads. | The 120-group run | G1 instead of the serial collector ([small-profile.md](../small-profile.md)). |
| Every new group promoted its first node, and the balancer ignored hosts. | CPU time by host during a bulk load | `group create` spreads primaries; hosts are balanced too. |
| The balancer made 30 switchovers in 12 groups on a congested network. The likely cause is that it did not count a primary that missed a status request. | `quorate events` after a rehearsal | It counts the last known primary. |
| A node's alert list was always empty, so status showed no failed build or blocked migration. | Reading the code | `MigrationAlerts`. |
| Status said "no problems" for a recovered group of one node, and with a dead router or coordinator. | Following the runbook | Both are problems, with commands. |
| A rollout that every group rejected, as for a syntax error, exited with 0. | Following the runbook | It exits with 1. |
| A disk with 20% free was reported as below 5%, because reserved blocks counted toward its size. | The dashboard in a rehearsal | The size is computed as in `df`. |
