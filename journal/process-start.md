# Process start and idle memory

Problem: in the main job a restarted replica is part of the majority a few seconds later, and a fleet test runs 600 nodes on
one machine. Figures are from a shared machine, one or two runs each.

| Standard node | Time until it listens | CPU until then |
|---|---|---|
| No archive | 1.9 and 4.8 s | 4.3 and 4.5 s |
| **Class-data archive** | 1.1 and 1.7 s | 3.0 and 3.1 s |
| JDK 25 AOT cache from the same training run | 1.1 and 1.4 s | 3.0 and 3.1 s |

The AOT cache gained nothing over the archive and took 19 s to create instead of 6. The training run is too short to give it
useful method profiles; a longer one was not tried.

| Idle small node | Resident | Of which private |
|---|---|---|
| Netty reads the TLS key, which loads Bouncy Castle (before SQL was wired in) | 132 MiB | 95 MiB |
| The JDK reads it | 111 MiB | 74 MiB |
| Complete node in a running group, no archive | 114 MiB | 70 MiB |
| **The same with the archive** | 127 MiB | 55 MiB |

The archive raises the resident size above the 110 MiB target, but its 43 MiB are shared by all nodes on a machine, so it
lowers what 600 nodes need. It stays.

## Halving the restart

After a zone loss, a restart of a third node stopped its group for 3 to 6 s. A profile of the start showed no single cause:

| Step | Before, ms | Change |
|---|---|---|
| A JVM that only computes the node's JVM options | 400 | The launcher keeps its output on the witness tmpfs, under a hash of the inputs |
| Building three TLS contexts | 210 | 30 ms with the JKS type for Netty's key store in memory; PKCS #12 derives keys to encrypt it |
| Netty, BoringSSL, RocksDB, SLF4J and a cluster file of 600 nodes | 290 | They and Jackson load on other threads while the arguments are parsed |
| The JVM's module graph | Not timed | Native access comes from the jar's manifest, because the option disables the archived graph |

From `quorate node run` until the node follows its primary, on a 4-core virtual machine with 500,000 rows, alternating:

| Node | Before (af1e4da), s | After (63c09e3), s |
|---|---|---|
| Small | 1.36, 1.48, 1.50 | 0.66, 0.73, 0.67 |
| Small, beside eight busy loops | 4.50, 5.32, 5.00 | 2.90, 2.54, 2.46 |
| Standard | 2.01, 1.79, 1.87 | 1.06, 0.92, 1.00 |

Only the cached options were timed by themselves, on an intermediate build and while the machine was slower: 1.03 to 1.29 s
against 1.69 to 1.85 s. The first start after a reboot, an upgrade or an edit of the cluster file does not get that gain, and
local clusters never had that cost.

Four other kinds of archive gave no gain over the dynamic one (1.41 to 1.43 s, three runs each): a static archive (1.44 to
1.54 s), the same with linked classes (1.44 to 1.52 s), and an AOT cache with and without them (1.41 to 1.50 s). picocli's
classes are too old a version for the JVM to archive, and parsing the arguments is now the largest step, at about 0.2 s.
