# An archive had a symbolic link without a target

- **Found by:** an API tester (a model).
- **Symptom:** `tar -x` exits with 2. Git cannot check such a link out either.
- **Cause:** Only the upper bound of a target's size was checked.
- **Fix:** A link is omitted if its target is empty after the cut at NUL.
- **Test:** `TestArchiveHasTheSymbolicLinksThatGitChecksOut`.
