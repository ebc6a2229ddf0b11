# The end of 64 builds stopped apply for seconds

The first runs of `MigrationMemoryIT` found it. After 64 migrations had ended together on a busy disk, the next `CREATE TABLE` got
error 1180, and the primary stepped down four times because it had applied nothing for 4 s.

Each build creates and drops its column families in the monitor of `KeyspaceRegistry`, with an fsync each. Thread dumps showed the
apply thread waiting for that monitor for 8 s, behind all of them.

Background threads now queue on a fair lock first, so apply competes with only one of them.

`MigrationMemoryIT.runsTheMostUnfinishedMigrationsAtOnce`, followed by the next test's `CREATE TABLE`, shows it only on a slow disk.
