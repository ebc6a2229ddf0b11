# One failed read discarded a build

**Found** by a model that tested the core.

**Symptom.** Reads under `migrations/` failed for 2 s on three nodes. Each discarded its build twice, and the migration was rolled back.

**Cause.** A build treated RocksDB's read errors as damage. A start also discarded a build at the first error in opening its manifest.

**Fix.** A read error is repeated like a failed write. The build is discarded only after 16 consecutive ones, in about a minute, between
which the manifest was readable. A start tries the manifest four times, which delays apply by up to 2.6 s.

**Limit.** A read error in the checks that run on the apply thread still discards the attempt, because they cannot be repeated.

**Tests.** A new case of `ShadowBuilderTest.repeatsOnlyTheFailedStepAfterAnIoError` and
`ShadowBuilderTest.resumesAfterATransientErrorInOpeningItsManifest` failed without the fix. The limit of 16 has no test.
