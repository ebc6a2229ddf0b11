# An HTTPS upload that the server stopped reading never ended

**Found by** a model that tested the archive: `recovery/stalled-upload-never-times-out`.

**Symptom.** The archive stopped for good, although every new connection worked.

**Cause.** At the call's timeout, `HttpURLConnection.disconnect` waited for the TLS socket's write lock, which the blocked write held.

**Fix.** `S3Store` uses the SDK's Apache 5 client, which aborts such a connection.

**Test.** `S3StoreTest.abortsAnHttpsUploadThatTheServerStopsReading` failed with the former client.
