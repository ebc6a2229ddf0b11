# Verification passed a shadow table that lacked 99% of its rows

The [lost rows](bug-new-auto-increment-key-loses-rows.md) that a model found in migrations also showed that no check noticed them.
After the read-back, the digests and `WriteVerifier` follow the row images. Every write was the required one, but the layout
wrongly assumed that two source rows never share a new primary key.

`OverwriteDetector` now verifies that assumption in each rewrite that changes the primary key and has no key owners. An added key must
be absent from the shadow table and from the unwritten batch, and a deleted one must not belong to another row of the batch. It decides from the
definitions whether the key changes, not from the classification that it verifies. A check of the batch alone was rejected,
because two transactions can collide as well.

It costs apply one lookup for each row inserted into a finished range of such a rewrite; a rewrite that keeps its key pays nothing. With
key owners, rows may overwrite each other, and only the property tests check their repair after the read-back.

`RowNumberKeyTest.failsVerificationWithoutKeyOwners` removes the key owners as a seeded defect. The attempt must fail, the
source must stay whole, and the second attempt must have every row. It failed without the detector.
