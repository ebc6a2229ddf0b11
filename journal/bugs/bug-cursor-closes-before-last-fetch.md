# The fetch after a cursor's last full batch got error 1421

**Found by** a model that tested clients, with PHP's mysqli.

**Symptom.** Every row arrived, but the next `fetch()` reported an error instead of the end.

**Cause.** The cursor closed with its last row. MySQL closes it in the first fetch that returns fewer rows than requested, and that driver fetches until then.

**Fix.** The same rule.

**Test.** `RelaySessionTest.keepsCursorOpenAfterLastCompleteFetch`, which fails without the fix.
