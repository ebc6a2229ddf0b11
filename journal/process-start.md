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
