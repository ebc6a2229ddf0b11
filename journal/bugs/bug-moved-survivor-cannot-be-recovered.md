# No command reached a surviving disk at a new address

**Found by** a model that tested membership changes and recoveries (`membership/survivor-at-new-address-cannot-be-recovered`).

**Symptom.** `status` called the only copy unreachable, and `group recover` called its former address.

**Cause.** Commands preferred the replicated addresses to the file's, and a recovery kept the source's old ones.

**Fix.** In a group without a primary, a member whose data answers only at the file's address is used there, and the recovery records that address. With a primary, such a
difference still means a replacement.

**Test.** `RecoverySourceIT.recoversFromSurvivorAtNewAddress`.
