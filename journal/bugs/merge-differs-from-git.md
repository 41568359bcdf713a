# Two kinds of merge gave another result than git

- **Found by:** the api tester (a model).
- **Symptom:** A rename/delete conflict was merged if both sides had added the destination. Some files of repeated lines merged as in git
  2.39, but not as in 2.56.
- **Cause:** A file that both sides added was not counted as the destination of a rename, although each side can pair it with another
  source. Git 2.56 compares a group of changed lines again after it has moved the group.
- **Fix:** Both are conflicts: a file that both sides deleted, if both added one and their deletions differ; and a diff in which a moved
  group faces one of its own lines. Following 2.56 exactly would need its variant of Myers' algorithm, and would contradict 2.39.
- **Test:** `TestMergesOfDuplicateFilesAgreeWithGit` and `TestMergeThatDependsOnGitsVersionConflicts`. With 6,000 random merges of duplicate
  files and 6,000 of two distinct lines, no clean result differed from either git. Of the merges that 2.56 finds clean, 374 of 4,811 and 202
  of 3,074 conflict here.
