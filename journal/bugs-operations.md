# Bugs in the commands and the coordinator

| Bug | Found by | Fix |
|---|---|---|
| Status reported healthy nodes as unreachable when the client was slower than its timeout. | Status of 1,000 mock listeners over TLS | The deadline moves while the batch progresses ([fleet-status.md](fleet-status.md)). |
| The rollout ETA was several times too high during a canary, and later followed one group's outlier. | Progress lines of 7-group and 120-group rollouts | Median group duration and the concurrency limit. |
| A port was in use although it was reserved. The lock file was in `java.io.tmpdir`, which processes need not share. | A failed bind while several builds ran | One lock file in `/tmp`. |
| The guide's command for hosts without systemd named a witness directory that need not be on a tmpfs. | Following the guide on five hosts | It uses the default directory. |
