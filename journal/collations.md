# Collation keys

## Problem

Index keys must order text exactly as MySQL does, or a dump with a unique index fails to load. They are on disk, so they
must never change, and the main job builds one for every row.

## Options

- **ICU4J sort keys**, the starting design. Not built or measured. ICU follows the current Unicode version and its key
  bytes may change between releases, while MySQL's collations are fixed at Unicode 9.0 and 4.0. `utf8mb4_general_ci` and
  `latin1_swedish_ci` are not Unicode collations, so they would have needed tables anyway.
- **Weight tables read from MySQL** with `WEIGHT_STRING` for every code point. Chosen. As runs of consecutive weights,
  the six tables take 105 KB compressed and load on first use. `WeightTableGenerator` wrote them from MySQL, and
`ValueDifferentialIT` checks the resulting order.

MySQL's weights have two bytes. A prefix code gives each weight of an ASCII character one byte and any other three, so
ASCII text costs one table lookup and one byte for each character. A Han character has two weights and costs six bytes.

Removing trailing spaces is not enough for PAD SPACE: `'a\t'` sorts before `'a'`, which is padded with spaces. The
terminator therefore sorts as a space, between two codes for inner spaces.
