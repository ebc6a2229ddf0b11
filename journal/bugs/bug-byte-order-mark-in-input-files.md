# A byte order mark became part of a password

**Found by** a model that followed the manual as an operator: `operator/byte-order-mark-in-input-files`.

**Symptom.** `user add --password-file` succeeded, and the visible password got 1045. `schema check` and `--s3-options-file` refused a valid first line.

**Cause.** Each command read its file itself, and only one removed the mark.

**Fix.** `TextFiles` reads all of them, and the files of the credentials directory. It names the encoding if a file is not UTF-8.

**Test.** `InputEncodingIT.ignoresAByteOrderMark` failed without the fix.
