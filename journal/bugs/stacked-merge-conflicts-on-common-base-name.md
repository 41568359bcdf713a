# A stacked merge conflicted beside the deletion of a common base name

- **Found by:** a tester of changes (a model).
- **Symptom:** Both sides move `button/index.js` to `ui/index.js` with the same edit, and one also deletes an unrelated `legacy/index.js`.
  Git merges that, as did the previous release. The call reported a conflict on `button/index.js`.
- **Cause:** [An earlier fix](merge-accepts-rename-delete-conflict.md) reports a conflict whenever git's step by base name can depend on the side.
- **What failed:** Two approximations. The first accepted one source with one destination, and still refused two edited moves. The second measured similarity, and
  conflicted if a file resembled several, or past 64 files or 1 MiB. Both also refused every addition that equals a one-sided deletion, such as an empty `__init__.py`.
- **Fix:** If neither side has an addition of its own, git's three steps are repeated for each side, and the merge conflicts only if their renames differ. [Such additions](merge-conflicts-on-common-deletion.md) followed.
  Ties follow git's order of paths, which for some directories is that of a hash table. Files are streamed, and none is read if both sides reach a step in the same state.
  Git 2.39 ignores a last partial span and 2.56 does not, so both are computed, and a conflict in either counts.
- **Test:** `TestManyEditedRenamesAreMergedBesideDeletionOfOneBaseName`, `TestLargeEditedRenamesAgreeWithGit`, and four random comparisons that now allow no additional conflict.
  Their 18,000 merges all agree with git 2.39 and 2.56. The one that draws ties passed without the order of the hash tables, so `TestTiesBetweenDirectoriesAreResolvedAsInGit` was added.
- **Cost:** As in git, the step by similarity is quadratic. On a loaded machine, 3,000 moved and edited files merge in 0.7 s, and in 9 s if their base names change too and they share half of their lines.
  About 8 MiB of tables are not charged to the request.
