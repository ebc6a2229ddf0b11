# One failed read discarded a build

**Found** by a model that tested the core.

**Symptom.** Reads under `migrations/` failed for 2 s on three nodes. Each discarded its build twice, and the migration was rolled back.

**Cause.** A build treated RocksDB's read errors as damage. A start also discarded a build at the first error in opening its manifest.

**Fix.** A read error is repeated like a failed write. The build is discarded only after 16 consecutive ones, in about a minute, between
which the manifest was readable. A start tries the manifest four times, which delays apply by up to 2.6 s.

A build reports `failed` after 2.6 s of errors and goes on trying, but the primary rolled back as soon as a majority reported that. It now waits until that state has
lasted 5% of the elapsed time, as it does for a silent voter, so a short fault of shared storage cannot discard a long copy. A build that cannot succeed is rolled back that much later.
`CutOverDeciderTest.waitsForFailedBuildsOfAMajorityInProportionToTheElapsedTime` failed without it.

**Limit.** A read error in the checks that run on the apply thread still discards the attempt, because they cannot be repeated.

**Tests.** A new case of `ShadowBuilderTest.repeatsOnlyTheFailedStepAfterAnIoError` and
`ShadowBuilderTest.resumesAfterATransientErrorInOpeningItsManifest` failed without the fix. The limit of 16 has no test.
