# The documented restore left a group without a primary under systemd

A model that tested the operator's tools followed "Restore a backup" with the environments of the deployment guide. The restored node logged `disk=BEHIND_WITNESS, trust=STALE`,
and as the only member it could never be readmitted. No data was lost.

Only the node's unit sets `QUORATE_WITNESS_DIRECTORY`. The command therefore wrote its witness elsewhere, and the node found that of its previous data directory.

A restore now leaves the marker `log/restored`, with which the first start treats a witness of another id as absent. The directory keeps its id at that start, so a copy from
before it is still detected until the next reboot. `restore` also refused a data directory whose `log/` or `tables/` was an empty mount point or link; it now accepts one.

`BackupIT.restoresIntoLinkedLogDirectoryWithoutTheNodesWitnessDirectory` timed out without the marker.
