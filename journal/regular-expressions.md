# Regular expressions

## Problem

MySQL matches with ICU. Quorate passed the pattern to `java.util.regex` and refused a list of known differences, so every
unknown difference was a wrong answer.

## Options

| Option | Outcome |
|---|---|
| ICU itself | Not built. ICU4J has no regular expressions, and ICU4C would be a native dependency. |
| Extend the list of refusals | Rejected. Nothing shows that such a list is complete. |
| Translate a subset, and refuse everything else | Chosen. The translator spells out `.`, `$` and the classes, and folds case itself. |

## Check

`RegularExpressionRun` compares random patterns on 100 subjects each, and every class on 2,700 code points, with MySQL 8.4.2 (ICU 75.1).

| Seeds | Statements | Differences |
|---|---|---|
| 1 to 300 | Not counted | Over 30: Java tries `\B` and lookbehind between two surrogates; ICU times out on a lazy repetition of an empty group; Java lacks the folding of U+1FD3 and U+1FE3; U+0363 is alphabetic only in Unicode 16. |
| 1 to 600 | 73,301 | 4: Java stops repeating a group after an empty match, even below the minimum count. |
| 1,000 to 1,899 | 100,931 | 0, with 4.2% refused |

The two kinds of repetition are now refused. The Unicode version remains a difference, as it is between builds of MySQL, so the test omits
U+0360 to U+036F.
