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
