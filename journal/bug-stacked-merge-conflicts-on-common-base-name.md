# A stacked merge conflicted beside the deletion of a common base name (partly fixed)

- **Found by:** a tester of changes (a model).
- **Symptom:** Both sides move `button/index.js` to `ui/index.js` with the same edit, and one also deletes an unrelated `legacy/index.js`.
  Git merges that, as did the previous release. The call reported a conflict on `button/index.js`.
- **Cause:** [An earlier fix](bug-merge-accepts-rename-delete-conflict.md) reports a conflict whenever git's step by base name can depend on the side.
- **Fix:** That step changes the result only if there is a choice. If one source and one destination remain after the pairs of equal content, the step by
  similarity, whose threshold is lower, finds the same pair. Any number of unedited files may move too.
- **Test:** `TestEditedRenameIsMergedBesideDeletionOfItsBaseName`, `TestSingleEditedRenameBesideOneSidedDeletionsAgreesWithGit` (148 false conflicts in 200 before).
- **Still open:** With a second source or destination, such as another edited move, the merge conflicts. Excluding a rival pair needs git's similarity
  score, which was not implemented. `TestTwoEditedRenamesAreMergedBesideDeletionOfOneBaseName` is an expected failure.
- **Cost:** None.
