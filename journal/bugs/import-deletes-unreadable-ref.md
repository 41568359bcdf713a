# An import deleted a ref that git could not read

- **Found by:** the operator tester (a model).
- **Symptom:** After a ref file of the source was truncated, the next import deleted that branch and exited with 0.
- **Cause:** `git for-each-ref` omits such a ref with a warning and exit code 0, and the warning was discarded.
- **Fix:** That warning refuses the source. Other warnings, such as those about configuration, do not. Git omits refs silently in two more
  cases: an unreadable directory under `refs/` now refuses the source, and an empty `packed-refs` refuses an import that would delete a ref.
  A `packed-refs` that was cut exactly at the end of a line cannot be told from a valid one.
- **Test:** `TestSourceWithAnUnreadableRefIsRefused`, `TestSourceWithAnUnreadableRefDirectoryIsRefused`,
  `TestTruncatedPackedRefsDeleteNothing`.
