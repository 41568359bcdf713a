# A stacked branch with a rename conflicted

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** After its parent branch, which renamed a file, was squashed, it conflicted if one side had deleted any other file.
- **Cause:** [The fix for rename/delete conflicts](merge-differs-from-git.md) counted every one-sided deletion as a possible source.
- **Fix:** A file that both sides added is no hazard if both deleted its exact content, and neither alone did.
- **Test:** `TestEachKindOfMergeAgreesWithGit`.
