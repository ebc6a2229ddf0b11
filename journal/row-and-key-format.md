# Row and key format

## Problem

A backfill converts each row and builds its index keys, and verification does both again. Apply builds keys for every
write on one thread. At 500,000 rows/s a core has 2 µs for a row, most of which RocksDB needs. Layout changes should also
avoid the backfill wherever the stored bytes can stay.

## Options

| Option | Outcome |
|---|---|
| Fixed-width fields and a null bitmap, as in InnoDB | Not built. `INT` to `BIGINT` and `NOT NULL` to `NULL` would rewrite the table. |
| Decode to objects, coerce, encode | Built, and kept for conversions between families and as the reference of the property tests. |
| Tagged fields, with integers in the same order-preserving form in rows and keys | Chosen. |

A field's position is its column id, and its tag gives its size without the schema. The form of an integer does not
depend on its column, so widening an integer or a `DECIMAL` precision is a single log entry, also on a primary key.
Numeric and temporal key parts are copied from the row. The cost is one byte in each row for every column ever dropped,
and a walk over the earlier tags to reach a column.

## Measurements

The main job's table and change; 10,000 rows of 188 bytes in cache; thread CPU time in five alternating passes on a
machine at load average 24.

| Step, ns a row | Through objects: median (range) | On bytes: median (range) |
|---|---|---|
| Convert a row | 484 (341 to 699) | 82 (64 to 128) |
| Build all four keys | 637 (605 to 801) | 175 (152 to 208) |

The keys take 4 (primary), 29 (`by_reference`), 16 (`by_customer`) and 13 (`by_status`) bytes.

## Prefix and descending parts

InnoDB indexes the first N characters and looks up the first N characters of the operand. Under the Unicode collations,
which include the default, that can miss rows: `'ß' = 'ss'`, but their first characters differ.

| Option | Outcome |
|---|---|
| Characters, as in InnoDB | Results would depend on the plan. Used where each character has one weight. |
| The first N collation weights | Equal strings have equal keys and the order is never reversed, so every range is one seek. Chosen for non-unique indexes. A unique index would refuse rows that MySQL accepts. |
| Characters, with a seek for each number of leading weights of the operand | Exact, at one seek for each weight. Chosen for unique indexes, which then serve only equality and `LIKE`. |

A descending part is the complement of the ascending one. NULL would then start with 0xFF, which ends ranges, so a
marker byte precedes the part.

## Conversions on bytes

In profiles of `bench changes`, `schema` took 9% of the build threads' CPU time for a replaced primary key, the slowest
kind, and 16% for rewrites and character set conversions of composite keys and large rows. Write calls took 41% in both.
`FieldConversion` now converts common values without decoding them, and collation keys use a table for two-byte
characters and a block index for the others.

Thread CPU time on 10,000 rows in cache, median (range) of three alternating runs on an 8-core VM:

| Step, ns a row | Before | After |
|---|---|---|
| Change a decimal scale (already on bytes) | 66 (62 to 86) | 88 (80 to 103) |
| Forbid NULL (this path was removed again) | 69 (66 to 94) | 109 (78 to 126) |
| Shorten a `VARCHAR` | 280 (254 to 283) | 89 (85 to 122) |
| Reorder `ENUM` values | 121 (118 to 182) | 106 (95 to 114) |
| Convert five columns to `utf8mb3` | 448 (424 to 673) | 435 (346 to 558) |
| Integer to string | 175 (100 to 201) | 118 (98 to 133) |
| String to integer | 794 (769 to 832) | 109 (88 to 171) |
| Key of a mostly non-ASCII name | 527 (512 to 725) | 284 (187 to 362) |

Three steps gained clearly; the others are within the noise or slightly slower. At 3 million rows, the rewrite from a
string to an integer took 1.43 times as long as that of a decimal scale before, and 0.96 times after (one run each).
