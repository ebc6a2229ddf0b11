# Client authentication

## Problem

Stored passwords must be salted and slow to guess. Every listed client must also connect with its default settings, to a
server whose certificate comes from a private authority, and without TLS on loopback.

MySQL's challenges can be checked only against an unsalted `H(H(password))`. Its `caching_sha2_password` keeps that value
in memory, and on a cache miss asks for the password itself, over TLS or RSA. Against MySQL, two clients fail at that step:
MariaDB Connector/J refuses the certificate, and Connector/J without TLS refuses to fetch the RSA key. The miss recurs on
each new primary.

## Options

| Option | Stored value | Result |
|---|---|---|
| MySQL's scheme | Salted, slow | Not built: it has the two failures above |
| The same, with the cache shared among nodes | Salted, slow | Not built: both clients are locked out after a restart of the whole group |
| A random challenge for each connection | Unsalted, fast | The first design, until 28034dd. All clients connect, but a copy of a backup allows fast guessing. |
| The same, encrypted with a key of the cluster | Encrypted, fast | Not built: the key is on the same hosts, and a backup could not move to another cluster |
| **A fixed challenge for each user** | **Salted, slow** | **Chosen. All clients connect.** |

## The chosen scheme

The server answers every login with an authentication switch whose challenge depends only on the user name. The client's
answer is then a deterministic hash of its password, and the node stores PBKDF2-HMAC-SHA512 of that answer with a random
salt, once for each of the two plugins. A router needs no account data to send the challenge.

MariaDB Connector/J accepts an unknown certificate if the final OK packet has a hash of `SHA1(SHA1(password))`, the nonce
and the certificate. That fast hash is stored encrypted with further output of the same PBKDF2 call, so only a right
answer reveals it.

The costs are one more round trip for `mysql_native_password`, and that the answer never changes. It is therefore treated
like the password in MySQL's full authentication, and requested only over TLS or on loopback. Someone who impersonates the
server to a client that does not verify certificates gets a reusable credential. With the first design they got one
session; with MySQL's scheme they get the password.

## Replay

A right answer decrypts `SHA1(SHA1(password))`, which is all that a server needs to check a `mysql_native_password` answer to
any challenge. Such clients already answer the greeting's random nonce in their first packet. The node now checks that answer
too, so a captured login is useless on another connection, at no further round trip and with the same stored hashes. A client
that sends no such answer, and every `COM_CHANGE_USER`, is switched to `caching_sha2_password`, whose hash is a different one.

Release 0.1.0 left the `caching_sha2_password` answer replayable, on the argument that an impersonator can ask such a client for the
password anyway. That missed two things. A mock server can switch a `mysql_native_password` client to the other plugin, so the nonce
protected no one. And a client that refuses to send its password to an unverified server still sends this answer.

| Option | Result |
|---|---|
| A second challenge | Not built: MySQL's client library takes one authentication switch, and does not answer a greeting that names another plugin |
| Only `mysql_native_password` | Not built: MySQL 9 clients may lack that plugin |
| A random challenge against a cached verifier, and the password on a miss | Not built: a router would need a node's answer in mid-login, and a moved session could miss on its next node |
| **Always MySQL's full authentication** | **Chosen** |

The listener computes both `mysql_native_password` answers from the password and forgets it. Stored hashes and relay messages are
unchanged, so it works beside nodes of 0.1.0. It costs those clients one more round trip, and without TLS the RSA key.

## Rules and constants at commit 76fbdddb

A recorded login is not valid on another connection. A node computes the slow hash at an account's first login and remembers
the result.

| Client's plugin | It sends |
|---|---|
| `mysql_native_password`, which the server proposes | Hashes of the password, one of them with the connection's random nonce |
| `caching_sha2_password`, which `COM_CHANGE_USER` to another user always uses | The password over TLS. Without TLS it is encrypted with the nonce and the server's RSA key, which needs `--get-server-public-key` or `allowPublicKeyRetrieval=true` |

**A client that does not verify the server's certificate can give its password away.** Whoever impersonates the server can ask it
to switch plugin and send the password, as with MySQL.

A denial takes 250 ms. Each node lets a client address try 10 different wrong passwords for a user, and then one every 6 s.
Beyond that, new logins of that user from that address get error 3955, whatever their password. Repeating one wrong password
does not count again, and open sessions are unaffected. Clients behind a TCP load balancer share its address.
`quorate_sql_denied_logins_total` counts the denials.
