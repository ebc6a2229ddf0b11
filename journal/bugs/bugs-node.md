# Bugs in the log and the node

| Bug | Found by | Fix |
|---|---|---|
| A power loss tore a segment header, and the file was reused. A second torn header write supplied the missing sector, which was identical. The old header became valid and superseded acknowledged entries. | `PowerLossTest`, once; 10,000 more runs did not repeat it, and the cause was derived from its output. `DiskFaultTest.tornHeaderIsNotCompletedBySecondTornWrite` reproduces that sequence. | Files with an invalid header are deleted, and a torn tail is never overwritten. |
| A pending commit that an installed snapshot covered was never answered, nor were later ones in its batch. | Review | It is answered as unknown. |
| Three concurrent 60 MB transactions caused 51 promotions: encrypting an entry for four peers blocked the replication thread, and heartbeats queued behind it. Each new primary repeated that. | A run at the stated size limit | Large frames are encoded once and sent in slices, and their progress counts as contact. Two runs then had one promotion and none; [large-transactions.md](../large-transactions.md) removes the rest. |

`DiskFaultIT` failed once in a full run: a flush happened to fall into its 0.4 s of full disk, RocksDB then rejected a batch,
and the node stopped. Apply now waits up to a minute for RocksDB to recover. That test is unchanged; a new one forces the flush.
