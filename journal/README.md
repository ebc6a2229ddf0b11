# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. It describes the code of its
time; the [manual](../README.md#documentation) describes the present. [bugs/](bugs) has the cause and fix of each bug, and
[checks/](checks) the reviews of tests and promises.

## Replication and failover

- [Replication protocol](replication-protocol.md)
- [Making the simulator find bugs](simulation.md)
- [The durable log](durable-log.md)
- [The commit path and the failover gap](commit-path.md)
- [Acknowledging a write before it is applied](early-acknowledgement.md)
- [Detection time against false promotions](failure-detection.md)
- [How soon the sockets of a killed node close](death-signal.md)
- [The seconds after a fault](failover-tail.md)
- [Seconds without writes after the loss of a zone](zone-loss.md)
- [Large transactions and false promotions](large-transactions.md)
- [Slow primaries and slow replicas](slow-nodes.md)
- [What restarted nodes cost a bare majority](restart-cost.md)
- [Nodes that return during a long copy](returning-nodes.md)
- [Preparing the one-hour long copy](long-copy.md)
- [Snapshots that resume](resumable-snapshots.md)
- [Replicated events](replicated-events.md)
- [The group version](group-version.md)

## Storage and memory

- [Apply and RocksDB](store.md)
- [The memory of builds](build-memory.md)
- [Row and key format](row-and-key-format.md)
- [Flushes that claimed more than was on disk](flush-atomicity.md)
- [Writing a backlog with several threads](parallel-apply.md)
- [Applying an entry of any size](large-entries.md)
- [Thousands of tables](many-tables.md)
- [Reading and writing table files in Java](table-files.md)
- [The unique-key filter beyond 125 million keys](unique-key-filter.md)
- [One memory budget for each node](memory-budget.md)
- [The cost of a cache miss](cold-reads.md)
- [Asynchronous reads on the event loops](asynchronous-reads.md)
- [Statements that wait for the disk on their event loop](suspended-statements.md)
- [Warm caches after a cut-over, a promotion and a restart](warm-caches.md)
- [The profile of a cold read](read-profile.md)
- [Probing many sorted runs](run-probes.md)
- [The cost of applying a write](apply-cost.md)

## Disks and compactions

- [One policy for the disk](disk-budget.md)
- [One scheduler for background disk I/O](disk-scheduler.md)
- [Stalls of a cold primary's disk](disk-stalls.md)
- [The cost of compactions](compaction-cost.md)
- [Compactions during a migration](migration-compactions.md)
- [Compactions in a build that lasts](sustained-compaction.md)
- [A bulk load runs at the speed of its compactions](bulk-load-backlog.md)
- [Why writes collapse at 10 million rows on one machine](collapse-at-10-million-rows.md)

## Building a shadow table

- [Node-local backfill against rows copied through the log](backfill-through-log.md)
- [Every node builds everything, or nodes share the scan](shared-build.md)
- [The shadow table build](shadow-build.md)
- [A build in which every minute looks alike](range-pipeline.md)
- [Tables larger than memory](large-tables.md)
- [Build tasks without a store, and what a row still costs](build-tasks.md)
- [The cost of a row in a JVM's first build](build-cost.md)
- [A build in a worker process](build-worker.md)
- [The overhead of the worker](worker-overhead.md)
- [What a restarted node waits for before its build continues](restarted-builds.md)
- [Verifying the writes that follow a read-back](write-verification.md)
- [Where a conversion gets its version](conversion-version.md)
- [Numbering the rows for a new AUTO_INCREMENT column](row-numbering.md)

## Controlling migrations

- [Migration control and the cut-over](migration-control.md)
- [Validating rows in place of a copy](validation.md)
- [Raising a DECIMAL's scale without a rewrite](decimal-scale.md)
- [Instant changes that overtake a build](overtaking.md)
- [Which nodes build when](build-order.md)
- [A left-out node that keeps applying](left-out-node.md)
- [Reverts, notes, KILL and repeated ALTER TABLE statements](alter-statement-outcomes.md)
- [The time estimate of a dry run](dry-run-estimate.md)
- [Decisions without message text](typed-migration-reports.md)
- [Rollouts without a leader](rollouts.md)

## Pacing and scheduling

- [Pacing a build by the write tail](build-pacing.md)
- [The bursts at a migration's start and cut-over](migration-bursts.md)
- [Keeping background work away from requests](background-scheduling.md)
- [Floors of processor time for builds and compactions](processor-floors.md)
- [Processor sets and priorities for request threads](thread-placement.md)
- [How many SQL event loops run](event-loop-scaling.md)
- [Overload](overload.md)
- [Admission control](admission-control.md)

## SQL

- [One grammar instead of Druid](sql-parser.md)
- [Parsing DDL](ddl-parser.md)
- [SQL execution](sql-execution.md)
- [One class admits a statement's tables](statement-admission.md)
- [What a statement holds across a wait](statement-waits.md)
- [The memory of statements](statement-memory.md)
- [Joins and subqueries](joins.md)
- [Writes of a join, WITH, windows and digests](sql-extensions.md)
- [Foreign keys](foreign-keys.md)
- [Row locks and pending images](sql-locking.md)
- [Transactions on a hot row](hot-row-transactions.md)
- [Range locks](range-locks.md)
- [Table locks, metadata changes and switchovers](table-locks.md)
- [CHECK constraints and generated columns](stored-expressions.md)
- [Collation keys](collations.md)
- [Regular expressions](regular-expressions.md)
- [SET columns](set-columns.md)
- [Tables without a primary key](hidden-primary-key.md)
- [The CPU time of a SQL request](request-cost.md)

## Routers and clients

- [Router: exactly-once statements across failovers](router.md)
- [The latency that a router adds](router-cost.md)
- [Requests to a busy node travel in batches](request-batching.md)
- [Reads leave a congested replica](read-balancing.md)
- [Client authentication](client-authentication.md)
- [Router cost and sysbench](client-performance.md)

## Consistency and recovery

- [Finding nodes that differ](consistency-check.md)
- [Comparing indexes with rows, without lookups](sequential-check.md)
- [One function decides what a node may do](node-eligibility.md)
- [Repairing a damaged table file](table-repair.md)
- [A recovered or restored group waits for a majority](pending-members.md)
- [The cluster file names a group's generation](group-generations.md)
- [The lineage of a group](lineage.md)

## Import, binary log and archive

- [Import from a running MySQL server](import.md)
- [What the completion of an import must show](import-completion.md)
- [DDL on the source during an import](import-ddl.md)
- [Waits and retries of an import](import-waits.md)
- [Reading committed entries later](log-history.md)
- [The binary log](binary-log.md)
- [The archive](archive.md)

## Many groups

- [Fleet runs](fleet-runs.md)
- [Status of 1,000 nodes](fleet-status.md)
- [The small profile: false promotions, memory and idle CPU](small-profile.md)
- [Process start and idle memory](process-start.md)

## Measurements

- [Timings after release 0.2.0](timings.md)
- [The headline runs after release 0.3.0](headline-runs-0.4.0.md)
- [Builds in the idle class, and two stalls](idle-builds.md)
- [The headline runs and the long copy of release 0.3.0](headline-runs.md)
- [The speed of the main job](main-job-speed.md)
- [Where the time of the main job goes](time-breakdown.md)
- [The build's process and the threads' processors, on separate machines](worker-and-placement.md)
- [The main job and the long copy on separate machines](separate-machines.md)
- [What the fixes of 0.2.0 cost](cost-of-0.2.0.md)
- [The baseline](baseline.md)
- [MySQL, gh-ost and etcd on the same machine](peers.md)
- [Figures of earlier code](earlier-figures.md)

## Tests and project structure

- [The load generator](load-generator.md)
- [The cold benchmark](cold-benchmark.md)
- [Where a write waits](write-phases.md)
- [What the slowest writes wait for](write-tail.md)
- [Checking the promises from client histories](history-checking.md)
- [Why the rounds of a long `bench faults` run slowed](soak-slowdown.md)
- [Modules](modules.md)
