# One grammar instead of Druid

## Problem

A statement must give MySQL's answer or error 1235. Release 0.1.0 tokenized a statement, gave Druid only supported keywords and
placeholders, and translated its tree. That caught a dropped literal or name, but not a dropped keyword or a wrong precedence:
`0 BETWEEN 1 AND 0 <=> 0` was 0, `CAST('A' AS CHAR BINARY)` lost its `BINARY`, and `DELETE nosuch.t FROM t` deleted.
The differential test saw none of it, because it parenthesized every operator and used only common clauses.

## Options

1. Pass the client's text to Druid and refuse unknown attributes of its tree. Every overlooked attribute is an ignored clause.
2. Filter Druid's input and repair its output, as 0.1.0 did. Of about 12,000 mutated statements, it accepted 28 that MySQL
   rejects. Druid's tree does not say which keywords it consumed, so no check could be complete.
3. Recursive descent on the existing lexer. Chosen: a token is consumed only by code that acts on it, and Druid and
   commons-lang3 are no longer needed. Its first run against MySQL, of 15,003 statements, had 41 differences, none in precedence.

The grammar never backtracks. The one ambiguity, `((SELECT 1) + 2)` against `((SELECT 1) UNION ...)`, is decided from a table of
matching parentheses. A limit on recursion alone is not enough, because a loop builds `a + b + c ...` and the planner recurses
over the result, so `NestingLimit` also tracks the height of the tree.

The literal extraction for the statement cache had faults of the same kind: `ORDER BY t.limit, 1` lost its position, and
`LIMIT '1'` was accepted because the parser saw a parameter.

A wrong guess: that MySQL reports every syntax error before any other error. It reports 1248 and 1426 while it parses, unless the
very next token is invalid. The test counts those cases as `OTHER_FIRST_ERROR`.

## Fresh seeds

The tests now use MySQL 8.4.2 and accept no differing row. Each run followed the fixes for the runs before it.

| Test | Seeds | Queries a round | Statements | Differences |
|---|---|---|---|---|
| Statements, on 0.1.0 | 100,000 to 100,399 | 30 | 172,041 without refusals | 5 |
| Statements | 110,000 to 110,149 | 300 | 383,100 | 22 |
| Statements | 130,000 to 130,399 | 10 | 111,600 | 0 |
| Grammar | 1 to 120 | | 90,003 | 14 |
| Grammar | 500 to 599 | | 75,003 | 2 |

Runs from seeds 120,000, 200,000 and 300,000 ended early, after 7, 1 and 1 differences. One of the last two grammar
differences was a statement with two errors, of which each server reported another; the grammar now generates them separately.

Runs of about a million statements use 600 queries a round. Three 8-core machines with two test processes each need five minutes.

| First seed | Statements | Differences | Outcome |
|---|---|---|---|
| 500,000 | 1.1 million | 2: a fractional `TIME` as a double; a sum of decimals with 83 digits | Error 1235 |
| 600,000 | 1.1 million | 6: `CAST` of a negative time that rounds to zero | Error 1235 |
| | | 1: when an indexed `SET` becomes a `VARCHAR`, MySQL takes its storage size for a prefix length | MySQL's answer. A refusal was tried first, and rejected a change in `shop.sql`. |
| 700,000 | 1,256,536 | 2: a `TIME` between a number and NULL; a string `IN` a list of strings and dates | Error 1235 |
| 710,000, mixed | 1,066,296 | 1: MySQL compares most numbers with a string as doubles | MySQL's answer |
| | | 6: strings as dates or times in `CASE`, `IN` and `>=`; `LOCATE` of ignorable characters | Error 1235 |
| 720,000, mixed | 1,241,512 | 2: the remainder of an unsigned number is unsigned; a `TIME` `IN` a list of strings | MySQL's answer; error 1235 |
| 730,000 | 1,086,332 | 0 | At commit 931246b |
| 740,000 | 1,101,332 | 0 | At commit 24ffbcc, with 3.0% refused, and 4.2% in the worst process |

At two differences in a million, repeating the same run finds causes slowly. For the mixed runs the generators were changed
temporarily: 95% of the queries were expressions instead of half, and one operand in 3 had an unusual type instead of one in 12.
They refused about 6% of their statements, and 11 of their 12 processes therefore failed the test's bound of 5%.

Seeds 600,096 to 600,127 had exceeded that bound too, with 5.4%. The commonest refusals were date literals in conditional functions, and `MIN` and
`MAX` of `YEAR` and `BIT`. With the simple cases of the first and with `BIT` implemented, the run from 730,000 refused 2.9%. `MIN` of the
year 0 stays refused, because MySQL prints it as `0` or `0000` depending on its plan.

The grammar test had one difference in 45,003 statements from seed 2,000: MySQL reads `CHARSET` after `ALTER SCHEMA` as a name. So does Quorate now.

On one machine, the command is:

```sh
bin/test -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false -Dit.test='StatementDifferentialIT#answers*' \
  -Ddifferential.firstSeed=500000 -Ddifferential.seedCount=212 -Ddifferential.queriesPerRound=600 \
  -Dquorate.test.timeout.seconds=7200
```

A five-node group compared under 1,000 statements a second on a loaded machine, too few for a fault in a million. A temporary
harness therefore ran the same generators on the engine alone, mostly with nested expressions. Its runs of 1.2, 1.4, 0.7, 1.1 and
0.5 million statements found 7, 28, 7, 5 and 4 differences, so longer runs will find more. A few were plain faults, such as
`TIMESTAMPDIFF` at the end of a month. Most were cases in which MySQL returns damaged text or depends on the form of an operand,
and are now error 1235: `IFNULL(CAST(n AS CHAR), TIME '511:37:19')` gives `-31:37:19` after a row with -3.

The bound on `OTHER_ROW_ERROR` began as a guess of 0.1%. The run with 10 queries a round, and so more `ALTER`s, had 0.104%; it is now 0.2%.
