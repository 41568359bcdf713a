# An import read the repository around its source

- **Found by:** the reports tester (a model).
- **Symptom:** A damaged mirror under a directory named `2027-01-08T10:30` was replaced by the enclosing repository, whose refs overwrote
  the imported ones.
- **Cause:** Git splits `GIT_CEILING_DIRECTORIES` at colons, and has no escape for them.
- **Fix:** `git rev-parse --resolve-git-dir` must accept the directory or its `.git`, so that git's search ends there. `--git-dir` was
  rejected, because it turns off git's check of the repository's owner. Grafts, which hid parents from the pack, are now ignored too.
- **Test:** `TestEnclosingRepositoryIsNeverTheSource`, `TestGraftsDoNotShortenTheImportedHistory`.
