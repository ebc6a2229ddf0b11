# Parsing with Druid

## Problem

A statement must give MySQL's answer or error 1235. Druid parses many dialects with one grammar and is lenient. Probes
showed that it reads `a = b IN (c)`, `a = b LIKE c` and `a = b BETWEEN c AND d` with the wrong precedence, stores
`COLLATE` in three different ways, and rejects `FOR SHARE NOWAIT` and the row alias of `INSERT`.

## Options

1. Pass the client's text to Druid and refuse unknown attributes of its tree. Every attribute that is overlooked is a
   clause silently ignored, and binary literals would pass through a `String`.
2. Tokenize first, which the statement cache needs anyway, and give Druid only supported keywords and placeholders.
   Chosen: an unsupported clause cannot reach Druid, and a placeholder that the translation did not consume is an error.

## Evidence

The scripts in `src/test/resources/sql` hold MySQL's replies. In addition, two sets of about 12,000 statements, each a
recorded statement with one or two tokens inserted, replaced or deleted, ran against MySQL 9.6 and the engine.

| | First set | Second set, after `TokenSequence` |
|---|---|---|
| Internal errors | 234 | 2, since fixed |
| Rejected by MySQL, accepted here | 157 (includes spaces after function names, which the second set omits) | 28 |
| Accepted by MySQL, an error other than 1235 here | 2 | 0 |

Malformed statements that are still accepted, such as `SELECT id, * FROM t` or `FORCE INDEX ()`, are read in the
evident way. A seeded version of the mutation run, without MySQL, is part of `RecordedStatementTest`.
