# The verification reads the source as the copy does (no wrong row known)

The import's journal recorded it, and a model reviewed it.

The copy and the verification both use `ResultValues`, so a value that it misreads would pass. That happened once, with a JSON
document above `max_allowed_packet`, which now stops the import.

The verification exists to find lost, extra and outdated rows, and a shared reader hides none of those. The reader itself is checked
in two ways. Each changed row is decoded from the binary log by `BinlogValues` and then compared with what `ResultValues` reads.
`ImportIT.importsEveryTypeUnderWritesAndCrashes` compares the bytes of every supported type with the source, through another driver
and other queries. A second reader in the product would repeat that test at each import, so nothing was changed.
