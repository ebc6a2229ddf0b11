# A failover closed the holders of named locks that nobody else had held

A model that tested clients held 400 named locks while other sessions took 60,000 distinct names, and killed the primary.
Up to 45 holders were closed with "another connection may have held it".

The record of a grant is one of the 50,000 session results. The primary renewed it once a second, but only after its
eviction, and a failover in between could not prove that the holder was the last one.

The primary now renews a record once 25,000 newer results exist. Each node computes that boundary in memory after every
1,000 new sessions, so no format changes. A record can still be lost if about 24,000 new sessions or lock names commit
between two checks, which are a second apart. With over 25,000 locks held at once, the renewals never pause; that number was 50,000.

`SessionTest.renewsRecordOfNamedLockBeforeItsEviction` failed without the fix.
