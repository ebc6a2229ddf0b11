# A renamed index disappeared, and NOW() failed as a numeric default

**Found by** a model that compared Quorate with MySQL 8.4 (`reports/small-definition-differences`).

**Symptom.** A foreign key's renamed index was dropped by a later, longer index. `BIGINT DEFAULT (NOW())` failed every insert.

**Cause.** The rename kept the index implicit. The default was computed as text.

**Fix.** A rename makes the index explicit, as in MySQL. A numeric column gets the date and time itself.

**Tests.** `AlterTableTest.keepsRenamedIndexOfForeignKeyBesideLongerIndex`, and `numeric-time-defaults.sql` in `RecordedStatementTest`.
