# A stacked branch that replaced a file conflicted

- **Found by:** the third clients tester (a model).
- **Symptom:** After its parent branch, which deleted one file and added another, was squashed, it conflicted if one side had deleted a third file.
- **Cause:** [The first fix](clean-merge-now-conflicts.md) still counted every one-sided deletion as a possible source of an inexact rename.
- **Fix:** It counts only if its content equals that of a file which both sides added. That [missed base names](merge-accepts-rename-delete-conflict.md).
- **Wrong guess:** That git's measure of similarity is needed. It was implemented, and its test found no conflict in git at any similarity: git seeks no
  inexact rename for a file that the other side left unchanged.
- **Test:** `TestStackedReplacementIsMergedBesideAnotherDeletion` and `TestMergesOfSimilarFilesAgreeWithGit`. With 6,000 random merges of similar
  files and 6,000 of duplicate ones, no clean result differed from git 2.39 or 2.56.
