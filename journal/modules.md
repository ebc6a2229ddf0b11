# Modules

## Problem

129,000 lines were one Maven module. After a one-line edit, `mvn test -Dtest=StoreTest` recompiled 1,717 files and took 37 s.
Only the top-level packages were checked for cycles: 13 of the 15 `sql` packages formed one, and replication wiring,
accounts and consistency checks depended on `sql` for `CommitService` and three helpers for futures.

## Decision

Nine modules, listed in `docs/architecture.md`. The split is one commit, generated by a script from the then-current tree,
because the bug fixes of the same day changed most directories. Classes changed packages but not names. Two classes are new:
`base.Futures` (from `ExecutionControl`) and `testing.Polling` (from `ClusterFixture`, which put 41 unit test classes above every module).

| Question | Options | Choice |
|---|---|---|
| What is released | A jar for each module in `lib/`; one merged jar | One jar. `Installation` finds the libraries and the class-data archive from it, and `bin/quorate` unlinks it before a build, so running processes keep their code. The libraries are the same files as before, and `--version` takes 0.5 s as before. |
| Shared test fixtures | A module of fixtures; test jars | Test jars. `StoreFixture` and `TestEngine` need the modules whose tests use them, so one module of fixtures would be a cycle. |
| A test that needs a higher module | Rewrite it; move it up | It keeps its package and moves to the lowest module that has what it uses. The simulator is in `quorate-node`, and the shadow build tests that parse DDL are in `quorate-sql`. |
| The small cycles | Exceptions; moves | Moves for `cli` (`cli.common`), `coordinator` (`coordinator.monitor`), `replication` and `schema.value` (`Utf8`). `schema` and its subpackages remain the one exception, because definitions hold and encode default values. |

`bin/test --quick` turns off the compiler plugin's change detection, which recompiles a whole module and those above it. With
`StoreTest`, which itself takes 5 s, an edit and a run take 10 s; with `ReadGateTest`, 4 s. It then deletes Maven's record of
inputs. Otherwise the next regular build would consider the classes current, and package stale inlined constants.

## Tests

The same script, applied to the tree of 0.2.0, gave 3,142 passing unit tests: the 3,137 of that release, and five new cases of
`ArchitectureTest` (four packages and the cycle rule). No assertion of another test changed. `ArchitectureTest` has the new
packages in its table, and lets `replication` use only `Majority` of `base`. `ClusterFixture` lost `waitUntil` and `TIMEOUT` to
`Polling`, and `SeededDefect` searches the sources of every module.

## Concurrent jobs

`.ci/run` took 24 minutes on 32 cores: checks, unit tests and three forks of integration tests, one after the other.

| Option | Result |
|---|---|
| A parallel reactor | The modules are nearly a chain, and Maven starts a module only after the tests of those below it. The longest classes (124 s, 87 s and 93 s) are in three consecutive modules, so the unit tests alone would take about 6 minutes (estimate). |
| More Failsafe forks | It takes no list of durations to order by, and cannot keep two heavy classes apart. Not tried. |
| JUnit's parallel execution | All classes would share one heap, one `TimeoutWatchdog` and the in-process commands. Not tried. |
| `bin/test-all`: one build, then a JVM with JUnit's console launcher for each job | Chosen. With four jobs on a busy machine, the build and all unit tests take 256 s, against 349 s with three Surefire forks. |

The static checks compile into a directory of their own, beside the tests. A heavy job starts as soon as a heavy slot is free, so
short jobs cannot starve it. The class-data archive now exists before the first integration test; earlier, `BackupFaultIT`
created it in the middle of the run. `mvn verify` still runs everything through Surefire and Failsafe.

The first full run took 14 min 22 s on 32 cores beside other work, for 4,059 tests, against 24 min for 3,662 before. Its jobs sum to 6,584 s, so the eight slots were full throughout.

## What failed

- The manifest's `Class-Path` came out separated by colons. Maven treats a blank value as absent when it merges the plugin's
  defaults, despite `xml:space`; `combine.self="override"` keeps it.
- The design review's moves left a cycle that it had counted as part of `schema`'s: `schema.collation` and `schema.value`.
- Selecting `Test*.java` as Surefire does gave a job that held only fixtures. `bin/test-all` selects `*Test` and `*IT`.
