# A TIMESTAMP with an offset was stored one hour early

**Found by** a model that compared Quorate with MySQL 8.4 (`reports/timestamp-offset-lost-in-repeated-hour`).

**Symptom.** Under `Europe/Berlin`, `'2024-10-27 01:30:00+00:00'` stored 00:30 UTC, so `REPLACE` deleted the row of that other instant.

**Cause.** The text became a local time of the session's zone, and `Coercion` took that time's first occurrence.

**Fix.** `Temporals.resolveZone` gives the zone's offset at the named instant, as it already did for a `TIMESTAMP` value. Each node converts a migration's rows itself, so that follows
`ConversionVersion.V5`, which plans name from group version 5 on.

The search for the same mistake found that `ParameterDecoder` ignored the offset of a binary `DATETIME` parameter, which MySQL's C library can send. It now acts as its literal. A model that tested the clients found that too (`parameter-offset-is-dropped`).

MySQL drops the offset when a fraction rounds up to the next second. Quorate keeps the instant.

**Tests.** `repeated-hour.sql` in `RecordedStatementTest`, `ConversionVersionTest.keepsOffsetInRepeatedHourFromGroupVersion5` and `ParameterDecoderTest.decodesValue`.
