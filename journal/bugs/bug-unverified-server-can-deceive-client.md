# A client that verifies no certificate can be deceived

**Found by** a model that reviewed [client authentication](../client-authentication.md). **No fix is possible in the server.** This is an argument, not a test result.

A client that does not verify certificates accepts any peer as the server. That peer can request another authentication plugin, or the full
exchange of `caching_sha2_password`, and the client then sends its password. It can also answer queries with invented rows.

No Quorate process takes part in that connection, so no change to Quorate alters it. Nor can the server refuse such clients in general: a TLS
handshake looks the same whether or not the client has verified the certificate. Authentication of the server by the password, as in SCRAM, would need
a client that insists on it, and the stock MySQL clients let the server choose the plugin.

The remedy is on the client: `--ssl-mode=VERIFY_IDENTITY` with the cluster's CA, or the equivalent option of its connector.
