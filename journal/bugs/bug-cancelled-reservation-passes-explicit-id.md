# A cancelled reservation lowered the counter below an explicit id

A model that tested the core suspected it from the code; it was reproduced only in a unit test. An `INSERT` that must wait returns its `AUTO_INCREMENT` values.
If another session had inserted one of them explicitly meanwhile, the counter did not record that, so a later `REPLACE` or upsert could generate the id of that row.

The counter now keeps the highest explicit id and never returns below it. An insert with an explicit id takes the counter's monitor for that. `AutoIncrementCounterTest` failed without the fix.
