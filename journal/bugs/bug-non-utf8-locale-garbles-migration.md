# Without a UTF-8 locale, a command stored garbled text

**Found by** a model that followed the manual as an operator: `operator/non-utf8-locale-garbles-migration`.

**Symptom.** Under cron, `migration start` gave every row the default `K\uFFFD\uFFFDln`, and exited with 0.

**Cause.** The JVM decodes arguments by the locale, which is ASCII if it is unset or any of its categories is not installed.

**Fix.** `bin/quorate` then selects `C.UTF-8`. It keeps a working locale, so that Latin-1 arguments stay right. `Main` refuses any argument with a replacement character.

**Test.** `InputEncodingIT`, all of whose cases failed without the fixes.
