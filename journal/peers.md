# MySQL, gh-ost and etcd on the same machine

All figures are from a 32-core machine that was running other jobs on the same disk, at a load average of up to 60.

## Layout change

One million rows of the main job's table, loaded by `quorate bench load --servers`. Servers and clients were pinned to 18
cores reserved for load tests. Each figure is one run, from submission until three of five servers have the new layout.

- **MySQL 9.6.0:** a primary and four semi-sync replicas, waiting for two; `sync_binlog=1`,
  `innodb_flush_log_at_trx_commit=1`, a warm 2 GiB buffer pool, 1 GiB of redo, 64 apply workers, a 256 MiB DDL buffer, and
  no TLS between servers.
- **gh-ost** at commit 6ad56a2e, with `--chunk-size=10000 --dml-batch-size=1000`.
- **InnoDB's rebuild** is `FORCE, ALGORITHM=INPLACE, LOCK=NONE` with the new column and index. It leaves out the two
  changes of type, which InnoDB cannot make online.

| Method | Offered load | Time | Rows/s |
|---|---|---|---|
| gh-ost | idle | 36.5 s | 27,400 |
| InnoDB | idle | 31.1 s (14.4 s on the primary) | 32,100 |
| Quorate, an early build, `bench main-job --no-faults`, directly afterwards | idle | 4.85 s, with verification | 206,000 |
| gh-ost | 3,000 writes/s and 3,000 reads/s | stopped after 25 s, at 4% | 1,600 |
| InnoDB | the same for about 75 s, then idle | 107 s (69 s on the primary) | 9,400 |

MySQL did not hold that load: it completed about 2,300 writes/s under gh-ost, and about 1,100 during the rebuild,
with none for the last 12 s of load. The rebuild started with the backlog that gh-ost left, and the load was not measured
without a migration, so the two loaded rows are rough.

## Failover of etcd 3.4.16

Five nodes, and one light writer connected to each. The longest gap in acknowledged writes, as median (worst) of five runs.

| Heartbeat; election timeout | Leader killed, one follower already dead | Leader frozen |
|---|---|---|
| 100 ms; 1,000 ms (defaults) | 1.19 s (3.72 s) | 1.07 s (1.62 s) |
| 30 ms; 300 ms | 0.33 s (0.40 s) | 0.45 s (0.54 s) |

False elections under load were not measured for the shorter timeout.

## Second run

The same settings on all 32 vCPUs, of which other tenants took about 5. Idle: gh-ost 50.5 s, InnoDB 41.0 s (17.2 s on the primary),
and Quorate at d1d54b7 4.6 s. etcd's gaps with its defaults: 2.08, 1.40, 1.41, 1.07 and 1.30 s after a kill; 1.07, 1.51, 1.40, 1.18 and
0.96 s after a freeze. The loaded runs were not repeated.
