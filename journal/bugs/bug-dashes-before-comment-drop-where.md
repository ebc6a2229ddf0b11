# Two dashes before a comment dropped the next clause

**Found by** a model that tested [the fix of other comments](bug-statement-in-comment-runs.md). Every release has it.

**Symptom.** A `DELETE` with the line `---- one row` before its `WHERE` deleted every row, where MySQL gives error 1064. `SET v = 9--/* c */5 WHERE id = 1` updated every row.

**Cause.** The statement cache replaces a comment with a space. After two minus signs, that space started a new comment.

**Fix.** There it writes an empty comment. A space starts nothing after any other token.

**Test.** `CommentTest`, which fails without the fix.
