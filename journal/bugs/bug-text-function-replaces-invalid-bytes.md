# A text function stored U+FFFD for invalid UTF-8

A model that tested clients found it.

`TRIM`, `UPPER` and `JSON_QUOTE` of a literal or parameter that is not valid UTF-8 decoded it to a Java string, which replaced the bytes. The result was valid, so it
was stored without a warning. MySQL 8.4 gives error 1366 or an empty string, depending on the function.

`Arguments.decodeValidString` now refuses such an argument with error 1235, like other conversions of invalid text. The documents never offered it, and
functions of bytes, such as `HEX` and `LENGTH`, still accept it. The check is one search for U+FFFD in each decoded argument.

`ParameterTest.storesNoReplacementCharacterForInvalidText` shows it.
