# The group version

**Problem.** Fixes after 0.1.0 change what a committed entry does: a revert must refuse values that it used to round, and
`AUTO_INCREMENT=N` must lower a counter. During a rolling upgrade, nodes of both releases apply the same log, so an unconditional
change would make their tables differ.

## How a primary learns what its members support

0.1.0 refuses trailing bytes and unknown versions in every peer message, and closes the connection. The options were judged
by reading its decoders; none was timed, because the exchange happens once.

| Option | Result |
|---|---|
| A field in the peer hello or in the heartbeat | A 0.1.0 peer would refuse every connection. |
| A new application message on the replication connection | A 0.1.0 peer would close that connection at each attempt. |
| A version in the member descriptor | 0.1.0 cannot decode the committed membership, and each restart would need a membership change. |
| An operator command | Fixes would stay off by default. |
| A request to a new peer service, on a connection of its own | Chosen. A 0.1.0 peer closes only that connection, and logs a warning every 3 s. |

All members must answer in one round, so that an answer from before a downgrade does not count. A member that stays away
holds the version back; the group keeps working, and statements that need the new version get error 1235.

The version is kept in the store's format record. 0.1.0 therefore refuses such a store, and its snapshots and backups, by its
existing check. `group create` waits for the entry, so a new group never refuses a statement for its version.

`RollingUpgradeIT` runs both releases together under load, with a migration under a primary of each release and one across the
raise.
