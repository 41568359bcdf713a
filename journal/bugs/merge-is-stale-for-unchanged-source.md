# A merge got 409 although its source was unchanged

- **Found by:** an independent model test of changes.
- **Symptom:** A merge with `observed_slot` was stale after a `PATCH` that set the same default branch, if its source was `HEAD`. So it was after the deletion of a tag with the name of its source branch, if that branch had advanced.
- **Cause:** [The search for a rewritten source](merge-lands-source-rewritten-after-observed-slot.md) counted every slot that set the default branch, and every change of a ref that the name could select.
- **Fix:** The default branch must differ from that of the preceding slot. A ref of lower precedence counts only if it was deleted and the selected ref was created.
- **Test:** `TestSameDefaultBranchDoesNotMakeTheSourceHEADStale`, `TestDeletedTagMakesOnlyABranchStaleThatHasReplacedIt`.
- **Cost:** A merge of `HEAD` loads the state before each such slot. If that fails, it is stale as before.
