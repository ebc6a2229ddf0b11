# Converting a long text to an `ENUM` ended nodes or stopped apply

**Found by** a model that tested the fixes of [the memory of builds](../build-memory.md): `enum-conversion-exhausts-heap` and `enum-conversion-stalls-apply`. Release 0.3.0 has both.

**Symptom.** During `MODIFY b ENUM(...)`, a write of 5.4 million times U+FDFA ended all nodes with `OutOfMemoryError`. With 250 labels, 10 MB of ASCII stopped writes to other tables for 13 to 21 s.

**Cause.** `LabelCoercion` built the collation key of the whole value once for each label, also on the apply thread. That character has many weights, so one key did not fit.

**Fix.** `LabelFinder` counts the value's weights without an allocation, and builds its key, once, only if a label can have that many. The members of a `SET` share the labels' keys, and repeated ones are cached: 15 MB of commas took 6.3 s without the cache, and 0.3 s with it (one run each, on a loaded machine). No result changes.

**Rejected.** A limit on the value's length is wrong, because a collation ignores some characters. A truncated key drops the spaces at its end, so `'a.   x'` could match `'a'`.

**Test.** `LabelCoercionTest.allocatesFewCopiesOfALongText`.
