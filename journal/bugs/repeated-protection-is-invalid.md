# Repeating a protection of 501 patterns got 400

**Found by.** The known tester (a model).

**Symptom.** The second, equal request exceeded the limit of 1,000 patterns, also with the same key.

**Cause.** The limit added the request's patterns to the stored ones, and was checked before the key.

**Fix.** It counts the resulting set, and a copy gets the verdict of the first.

**Test.** `TestLimitOfProtectedPatternsCountsTheResultingSet`.
