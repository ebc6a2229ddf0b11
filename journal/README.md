# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. It describes the code of its time.
[bugs/](bugs) has the cause and fix of each bug, and [checks/](checks) the reviews of tests and promises, and their leads.

- [Reverts, notes, KILL and repeated ALTER TABLE statements](alter-statement-outcomes.md)
- [The archive](archive.md)
- [Node-local backfill against rows copied through the log](backfill-through-log.md)
- [Keeping background work away from requests](background-scheduling.md)
- [The baseline](baseline.md)
- [The binary log](binary-log.md)
- [The cost of a row in a JVM's first build](build-cost.md)
- [Build tasks without a store, and what a row still costs](build-tasks.md)
- [A build in a worker process](build-worker.md)
- [The bursts at a migration's start and cut-over](migration-bursts.md)
- [Client authentication](client-authentication.md)
- [Router cost and sysbench](client-performance.md)
- [The cold benchmark](cold-benchmark.md)
- [The cost of a cache miss](cold-reads.md)
- [Asynchronous reads on the event loops](asynchronous-reads.md)
- [Statements that wait for the disk on their event loop](suspended-statements.md)
- [Warm caches after a cut-over, a promotion and a restart](warm-caches.md)
- [Why writes collapse at 10 million rows on one machine](collapse-at-10-million-rows.md)
- [Collation keys](collations.md)
- [The commit path and the failover gap](commit-path.md)
- [The cost of compactions](compaction-cost.md)
- [Finding nodes that differ](consistency-check.md)
- [Where a conversion gets its version](conversion-version.md)
- [What the fixes of 0.2.0 cost](cost-of-0.2.0.md)
- [Parsing DDL](ddl-parser.md)
- [One policy for the disk](disk-budget.md)
- [One scheduler for background disk I/O](disk-scheduler.md)
- [Stalls of a cold primary's disk](disk-stalls.md)
- [The time estimate of a dry run](dry-run-estimate.md)
- [The durable log](durable-log.md)
- [Acknowledging a write before it is applied](early-acknowledgement.md)
- [How many SQL event loops run](event-loop-scaling.md)
- [The seconds after a fault](failover-tail.md)
- [How soon the sockets of a killed node close](death-signal.md)
- [Detection time against false promotions](failure-detection.md)
- [Fleet runs](fleet-runs.md)
- [Status of 1,000 nodes](fleet-status.md)
- [Flushes that claimed more than was on disk](flush-atomicity.md)
- [The cluster file names a group's generation](group-generations.md)
- [The group version](group-version.md)
- [Tables without a primary key](hidden-primary-key.md)
- [Checking the promises from client histories](history-checking.md)
- [What the completion of an import must show](import-completion.md)
- [DDL on the source during an import](import-ddl.md)
- [Waits and retries of an import](import-waits.md)
- [Import from a running MySQL server](import.md)
- [Foreign keys](foreign-keys.md)
- [Joins and subqueries](joins.md)
- [Applying an entry of any size](large-entries.md)
- [Tables larger than memory](large-tables.md)
- [Large transactions and false promotions](large-transactions.md)
- [A left-out node that keeps applying](left-out-node.md)
- [Which nodes build when](build-order.md)
- [The lineage of a group](lineage.md)
- [The load generator](load-generator.md)
- [Reading committed entries later](log-history.md)
- [The speed of the main job](main-job-speed.md)
- [Thousands of tables](many-tables.md)
- [One memory budget for each node](memory-budget.md)
- [Migration control and the cut-over](migration-control.md)
- [Modules](modules.md)
- [Overload](overload.md)
- [Admission control](admission-control.md)
- [Writing a backlog with several threads](parallel-apply.md)
- [MySQL, gh-ost and etcd on the same machine](peers.md)
- [A recovered or restored group waits for a majority](pending-members.md)
- [Process start and idle memory](process-start.md)
- [Floors of processor time for builds and compactions](processor-floors.md)
- [Range locks](range-locks.md)
- [A build in which every minute looks alike](range-pipeline.md)
- [Regular expressions](regular-expressions.md)
- [Replicated events](replicated-events.md)
- [Replication protocol](replication-protocol.md)
- [The CPU time of a SQL request](request-cost.md)
- [What a restarted node waits for before its build continues](restarted-builds.md)
- [Snapshots that resume](resumable-snapshots.md)
- [Nodes that return during a long copy](returning-nodes.md)
- [Rollouts without a leader](rollouts.md)
- [The latency that a router adds](router-cost.md)
- [Router: exactly-once statements across failovers](router.md)
- [Row and key format](row-and-key-format.md)
- [Numbering the rows for a new AUTO_INCREMENT column](row-numbering.md)
- [The main job and the long copy on separate machines](separate-machines.md)
- [SET columns](set-columns.md)
- [The shadow table build](shadow-build.md)
- [Every node builds everything, or nodes share the scan](shared-build.md)
- [Making the simulator find bugs](simulation.md)
- [Reads leave a congested replica](read-balancing.md)
- [Slow primaries and slow replicas](slow-nodes.md)
- [The small profile: false promotions, memory and idle CPU](small-profile.md)
- [Why the rounds of a long `bench faults` run slowed](soak-slowdown.md)
- [SQL execution](sql-execution.md)
- [Row locks and pending images](sql-locking.md)
- [One grammar instead of Druid](sql-parser.md)
- [One class admits a statement's tables](statement-admission.md)
- [One function decides what a node may do](node-eligibility.md)
- [The memory of statements](statement-memory.md)
- [Apply and RocksDB](store.md)
- [CHECK constraints and generated columns](stored-expressions.md)
- [Reading and writing table files in Java](table-files.md)
- [Table locks, metadata changes and switchovers](table-locks.md)
- [Repairing a damaged table file](table-repair.md)
- [Where the time of the main job goes](time-breakdown.md)
- [Timings after release 0.2.0](timings.md)
- [Decisions without message text](typed-migration-reports.md)
- [The unique-key filter beyond 125 million keys](unique-key-filter.md)
- [Where a write waits](write-phases.md)
- [Verifying the writes that follow a read-back](write-verification.md)
- [Seconds without writes after the loss of a zone](zone-loss.md)
