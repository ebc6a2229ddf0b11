# What apply spends on a write

**Decision: the keys of unflushed writes are kept in sorted runs that are merged, instead of skip lists.**
