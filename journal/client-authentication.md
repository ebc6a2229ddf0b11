# Client authentication

## Problem

Every listed client must connect with its default settings, to a server whose certificate comes from a private authority.
Against MySQL's own default, `caching_sha2_password` with a salted hash, two fail: MariaDB Connector/J refuses the
certificate, and Connector/J without TLS refuses to fetch the RSA key for the first login on each server. That first login
recurs after every failover.

## Options

| Option | Result |
|---|---|
| Salted `caching_sha2_password` only | Not built: it has the two failures above |
| `mysql_native_password` only | Not built: MySQL 9 clients have it only as an optional plugin |
| Both challenges, as the client prefers | Chosen. All clients connect, with no RSA and no password on the wire |

The greeting names `mysql_native_password`. The final OK packet carries a hash of the password verifier, nonce and
certificate, with which MariaDB Connector/J accepts the certificate. A client that answers with `caching_sha2_password`
gets that plugin's fast exchange.

The cost is that both verifiers are unsalted. Passwords are therefore generated by default, and short ones are refused.
