# An integer in a JSON document loses its signedness

**Found by** the model that added the JSON constructors.

| Value in `JSON_ARRAY` or `JSON_SET` | `JSON_TYPE` in MySQL 8.4 | Here |
|---|---|---|
| 1 from an `INT UNSIGNED` | `UNSIGNED INTEGER` | `INTEGER` |
| 5000000000 from a `BIGINT` | `INTEGER` | `UNSIGNED INTEGER` |

**Cause.** A document is stored as text, so `JSON_TYPE` gives the type that MySQL gives after it has parsed that text. Values and comparisons are equal.

**Open.** A stored document would need a new format. Error 1235 for these integers would refuse every unsigned id in a document.
`keepsSignednessOfIntegerInJson` is the expected failure.
