# An import was refused after the upstream renamed its default branch

- **Found by:** the reports tester (a model).
- **Symptom:** Every import of a mirror whose `HEAD` named a pruned branch exited with 4, also with `--force`.
- **Cause:** A push may delete the default branch only if it sets another, and the import took that only from the source's `HEAD`.
- **Fix:** If `HEAD` is dangling or detached and the default branch is deleted, the import chooses `main`, `master` or the first branch by
  name.
- **Test:** `TestDeletedDefaultBranchIsReplacedAlthoughTheSourceNamesNone`.
