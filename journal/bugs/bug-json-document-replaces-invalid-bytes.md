# A JSON document stored U+FFFD for invalid UTF-8

**Found by** a model that tested clients.

**Symptom.** A literal or parameter with an invalid byte was stored in a `JSON` column with U+FFFD, without a warning. So was one in `CAST`, in a function's document and in a path. MySQL 8.4 keeps the byte, and returns invalid text.

**Cause.** The parser reads a Java string, and [the earlier check](bug-text-function-replaces-invalid-bytes.md) covered only text arguments.

**Fix.** That check is now `Text.decodeValidString`, and documents and paths get its error 1235 too. Stored text is always valid, so no conversion of a migration changes.

**Test.** `ParameterTest.storesNoReplacementCharacterInJsonDocument`.

**Second fix.** A model that tested the fixes found that `JSON_VALID` got the error too, although it returns no text. It again answers as MySQL does: the byte is valid only within a JSON string (`ParameterTest.validatesJsonWithInvalidUtf8`).
