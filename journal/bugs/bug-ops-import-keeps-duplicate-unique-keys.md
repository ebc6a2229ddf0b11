# An import completed with duplicates in a unique key

Found by a model that tested the operator's tools. A source with `unique_checks=0` accepted duplicates. They were imported if
they arrived after their table's index was built but before the verification, or if `import verify` followed the failure.

Only the comparison of changed rows checked unique keys, and each verification moved the start of that comparison forward.
Tables without a key were never checked after their index was built.

The full comparison now checks the unique keys of every row, also in a table without a key. The cost is one index lookup for
each row and unique key, which was not measured.

Test: `ImportFailureIT.verificationFindsDuplicateInUniqueKey`.
The test fails without the fix.
