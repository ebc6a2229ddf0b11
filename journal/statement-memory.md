# The memory of statements

## Problem

Only sorted rows, transactions and packets were counted. One `CONCAT` of 70 strings of 16 MB exhausted a node's heap, and so
did the trees and plans of 300 concurrent `IN` lists of 20,000 values. MySQL answers all 300, so refusing them is no fix.

## Admission

| Option | Result |
|---|---|
| Refuse when the pool is empty | Refuses work within the limits. Not built. |
| Wait when the pool is empty | Statements that each hold a part wait for each other. Not built. |
| Run one large statement at a time | One long scan delays all others. Not built. |
| All statements but the largest share a quarter of the pool | Chosen. The largest can always reach its limit and finish. |

A statement that waits for a row lock releases nothing, so its memory is ignored when a possible holder of that lock asks for
more. Statements of up to 512 KiB bypass the queue. A client that stops reading would keep its statement's memory for 60 s, so
it is disconnected after 5 s if others wait.

Packets wait too, unread: the 300 lists alone exceed the request pool of the small profile. A large row is sent in parts from
its statement's memory, so concurrent reads of large rows queue instead of losing their connections.

## Counting values

Counting allocations, by hand or with the JVM's counter for a thread, would refuse a long scan whose values are all garbage.
Each operator instead opens a scope, and its operands count until it returns. Memory is reserved before it is allocated, or
every waiting statement would hold one uncounted value. A stored row's size is unknown in advance, so a scan that must wait
drops the row and reads it again. The sizes are estimates: 320 bytes for a node of a plan, three times an ASCII operand and
eight times any other. Collation keys are measured, because one character can have 18 weights.

## Work

Three kinds of statement ran for minutes without a check for `KILL` or a timeout:

- Nested `IN` evaluates its operand once for each candidate, so 50 levels take 2^50 steps, on an event loop.
- `REPLACE` and `SUBSTRING_INDEX` used `String.indexOf`, which is quadratic.
- `FIND_IN_SET` computed the key of its target for each member.

Evaluations, planning and such searches now count as work, and preparing a statement moves to a worker like running one.

`OverloadIT` has these cases, and `LargeStatementIT` generates more.

## Generated runs

Seeds 101 to 103 passed in the small profile, each with 624 statements and 109 to 127 migrations. Seed 204, with 8 clients
and heaps of 1 GiB on a machine with a load average above 100, did not finish within 500 s. In a repetition it caused a
promotion: the primary's build fell behind a ready majority, and the migration switched over by design. [migration-control.md](migration-control.md)
has the fix. Four new seeds with those settings then passed, one run each: 1024972902, 421319135, 873414571 and 773196545.
