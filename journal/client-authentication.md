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

The `caching_sha2_password` answer can still be replayed. A client that prefers it does not answer a greeting that names the other
plugin, and the greeting must name that one for MariaDB's connectors. A second challenge was not built, because it would protect
nothing: an impersonator can ask such a client for the password itself, as MySQL's full authentication does.

## Iteration count

One hash of 20,000 iterations took 26 to 35 ms once compiled, 88 ms the first time, and 82 to 96 ms with the small
profile's compiler. The 210,000 iterations that are commonly recommended took 291 ms. A new primary computes one hash for
each account that it has not seen, inside a failover whose target is 150 ms. We chose 10,000, twice the rounds of MySQL's
default, and kept the minimum of 16 characters. The count is stored with each hash, so it can be raised.

Concurrent logins share one computation, on a thread of its own. On an 8-core VM, with 500 idle connections of a new account
through a router and TLS on every link, the first write completed 0.11 s after the primary was killed.

## Rate limit

Counting every failure would let one instance with an outdated password block the other instances on its host. Wrong
answers are therefore cached like right ones, and only a new one takes a token. The token is taken before the hash, so
parallel guesses do not escape the limit. Sessions that a router moves are exempt, or a guesser could end them at a failover.
