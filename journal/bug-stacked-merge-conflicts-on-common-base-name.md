# A stacked merge conflicted beside the deletion of a common base name

- **Found by:** a tester of changes (a model).
- **Symptom:** Both sides move `button/index.js` to `ui/index.js` with the same edit, and one also deletes an unrelated `legacy/index.js`.
  Git merges that, as did the previous release. The call reported a conflict on `button/index.js`.
- **Cause:** [An earlier fix](bug-merge-accepts-rename-delete-conflict.md) reports a conflict whenever git's step by base name can depend on the side.
- **Fix:** That step changes the result only if there is a choice. If one source and one destination remain after the pairs of equal content, the step by
  similarity, whose threshold is lower, finds the same pair. Any number of unedited files may move too.
  That alone still refused two edited moves. So with more candidates, their similarity is measured as git does, and the merge conflicts only if a file is similar to several.
- **Test:** `TestEditedRenameIsMergedBesideDeletionOfItsBaseName`, `TestTwoEditedRenamesAreMergedBesideDeletionOfOneBaseName`, and two random comparisons beside them.
  In 5,000 merges of each, no clean result differed from git 2.39 or 2.56. With one edited rename, false conflicts fell from 148 in 200 to none.
- **Remaining:** Such a merge still conflicts if a candidate shares half of its content with several, or past 64 candidates or 1 MiB of them.
  `TestManyEditedRenamesAreMergedBesideDeletionOfOneBaseName` is an expected failure.
- **Cost:** Up to 65 sequential blob reads, only in merges that conflicted before.
