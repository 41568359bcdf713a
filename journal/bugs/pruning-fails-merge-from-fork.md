# A pruning failed a merge from a fork

- **Found by:** the collect tester (a model).
- **Symptom:** A paused merge got 400 for missing objects, although its source and its branch were unchanged.
- **Cause:** No ref reaches the copied history, so it has no retention. The same holds for unreachable objects of the target that the copy
  relied on.
- **Fix:** After such a failure the call copies the same commits again, at most twice. Retaining copies was rejected: the log does not
  record their tips, and a purge would remove them anyway.
- **Test:** `TestMergeFromAForkSurvivesAPruningAtEveryStep`.
