# Decisions without message text

**Problem.** Six decisions still matched the prefix of a text for operators: whether a group is halted, whether a migration is a revert (three places), whether a revert applies the change again,
and which table a revert changes. A reworded message would have changed them silently. One was also wrong: `OutcomeVerifier` took every revert from the second on for one that applies the change, although the third undoes it.

**Decision.** A `GroupMigration` has `kind` and `halted`, and a `Rollout` has its `MigrationOrigin`. Release 0.2.0 sends and stores none of them, and its coordinator drops unknown properties when it updates a rollout.
`MigrationTexts` therefore supplies a missing value once, in the record's constructor, and owns the texts that 0.2.0 still matches. Its decoders can go with that release's support.

| Option | Why not |
|---|---|
| Count the suffixes `-revert` of the id | An operator may choose such an id |
| Follow `revertedId` through the stored rollouts | One more query for each revert, in every round |
| Leave the new values false for 0.2.0 | During an upgrade, `--wait` would not return for a halted rollout |

**What remains** is the text of other programs, which give no code: `strerror` in an `IOException` (no space, no such file, connection refused) and three messages of RocksDB. `PeriodicTask` and
`SnapshotInstaller` compare a message with the previous one only to log it once. A node's `phase` in a report is the name of a constant, not a message.

**Tests.** `GroupMigrationTest`.
