# A number that was bound as a string was computed as a `DOUBLE` or compared as text

**Found by** a model that tested 0.2.0 with PHP's PDO, which binds every value of `execute([...])` as a string.

**Symptom.** A server-side `SET price = price * ?` with '1.15' stored 11.61 for MySQL's 11.62, `GREATEST(10, ?)` with '9' stored 9, and `bigint + ?` lost digits. There was no error.

**Cause.** A parameter had the type of its value, like a literal. The differential tests bound numbers as numbers, and sent the strings of a select list to MySQL as literals.

**What MySQL does.** Read in its source, and observed on 8.4.2 through the parameter types in the response to `COM_STMT_PREPARE`:

- A placeholder takes the type of its first typed sibling. A call of placeholders alone, such as `? * ?`, takes it from outside, including from the assigned column.
- A string becomes the first that fits of an integer, a `DECIMAL(65,30)` and a `DOUBLE`, starting at the derived type. A negative integer becomes a decimal.
- If a value does not have the derived type, the statement is prepared again with the types of all current values, and keeps those.

**Options.**

| Option | Result |
|---|---|
| Convert every numeric string, whatever its context | Breaks `name = ?` with '007' |
| Fix the types at `PREPARE`, and keep MySQL's history of preparations | Sessions share plans, and a router prepares a statement again on another node, so an answer would depend on failovers |
| Derive the types whenever a plan is bound (chosen) | Every execution has MySQL's answer for a newly prepared statement |

**Fix.** `ParameterDerivation` has the rules for each function, `ParameterType` the conversion, and `ParameterBindings` a guard on the type of the converted value. Prepared and text statements no longer share plans.
Dates and times are converted too. A NULL in arithmetic has its derived type, because `COALESCE(b + ?, b)` was a `DOUBLE`.

A plan now has one guard for each parameter, where a key had two. A key that is bound as digits is parsed once in an execution and without a regular expression, instead of twice with one. This was not timed.

**Wrong guesses.**

- That `SET c = ?` converts too. It stores the string as a literal would: '9' in a `BIT(8)` is 0x39.
- That `GREATEST` and `LEAST` look at all arguments. They look at two, so `LEAST(?, ?, d)` compares text.
- That the bound type of a sibling will do. In `? / (n + ?)`, a fraction in the second parameter must not make the first a decimal. One of 18,756 fresh statements showed this.
- That an invalid integer is always its integer prefix. '1.5x' is 1 for `+` and 1.5 for `/`. Outside a comparison, such a string gives 1235.

**Error 1235** also answers `~?`, `? << 1` and `? | ?` of strings, which MySQL applies to their bytes; a fractional `? / ?` in an integer context, which MySQL truncates (7 / 2 is 3);
an invalid decimal that `IF` or `NULLIF` would show as its text; and an invalid date outside a comparison or an interval.

**Remaining differences.** After a second preparation, MySQL can show other trailing zeros, and reads an invalid number as a string. It rejects `-?` in an unsigned context, and has other codes for a few overflows.
It can warn about an invalid number in an operand that Quorate skips, and the reverse. A parameter that is bound as a number keeps its own type.

Of 22,506 statements from the fresh seeds 9,000 to 9,299, six differed, and five of those led to fixes. Three had the parameter '1e100', for which `DIV` gives 1292 in MySQL; in an exact context other than a comparison, a number of over 81 digits now gives 1235.
In the last, Connector/J read `IF(c, int_unsigned, ?)` with a string from 2^63 on as negative, which has [its own fix](bug-prepared-result-has-wrong-signedness.md#a-string-or-null-beside-an-unsigned-column).

**Tests.** `StringParameterTest`, and `StringParameterRun` in `ExpressionDifferentialIT`, which binds strings on both servers for each operator and function with a numeric argument.
`ServerPair` required a string parameter of a select list to act as MySQL's literal, which was the bug. It now sends such strings to both servers as parameters, in half of the select lists, and integers as before in all of them.
