# An unsupported character set in the login was read as utf8mb4

**Found by** a model that tested clients and connectors.

**Symptom.** PHP's PDO with `charset=sjis` or `gbk` escaped its parameters in that character set. The node read a trail byte as a backslash, so a
parameter ran as SQL, and other text was stored as different characters.

**Cause.** `ListenerContext.openSession` treated every collation id that Quorate lacks as one that MySQL does not know, which means the default.

**Fix.** A login or change of user with an id in MySQL's range that Quorate lacks gets error 1235, as `SET NAMES` with that collation does. The
documents never offered these collations. Substituting the character set's default collation was rejected, because literals would compare differently.

**Test.** `LoginCollationTest.refusesCollationThatOnlyMysqlSupports`, which fails at 6b45cd6.
