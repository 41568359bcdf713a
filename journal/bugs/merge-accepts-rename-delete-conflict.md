# A merge succeeded where git reports rename/delete conflicts

- **Found by:** a tester of changes (a model), in 1 of 2,500 random merges.
- **Symptom:** Both sides replace `c` and `e/a` with the similar `d/a`, and one also deletes `a`. Git finds a different source on each side.
- **Cause:** [An earlier fix](stacked-squash-still-conflicts.md) assumed that a one-sided deletion matters only by equal content. But git next
  pairs base names that are unique on a side, and resolves the others by the directories that this side removed.
- **Fix:** If a common addition has no equal source, a base name that both sides added and deleted is a hazard when one side alone deletes that
  name too, or when it is ambiguous and one side alone removed a directory. The second case came from reading git's source, and was wrong too.
- **Test:** `TestDeletionThatChangesGitsPairingByBaseNameConflicts`, `TestCommonRenamesBesideOneSidedDeletionsAgreeWithGit`.
  In 5,000 merges of the second, no clean result differed from git 2.39 or 2.56.
- **Cost:** Of the 4,130 that git merges, 1,285 conflicted, until [the pairing itself](stacked-merge-conflicts-on-common-base-name.md) replaced this rule.
