# A merge landed a source that had advanced and was then rewritten

- **Found by:** the author of the check of withdrawn sources (a model), by reading it.
- **Symptom:** A source got another commit during a call, and was amended during the last attempt. Its old commit was merged.
- **Cause:** The log required only that an advanced ref exists, so that pushes to it could not starve the merge.
- **Fix:** The push always names the ref's value. The writer of the slot remembers which refs the last slots may have rewound, and stores the current value if this one had
  only fast-forwards. A writer that does not know rejects the attempt, and the next one compares the commits.
- **Rejected:** A rejection after any discard in the repository, which starves the merge of a busy branch beside `delete_sources`. A reservation of the source, for which opposite merges would wait on each other.
- **Wrong guess:** That only the writer has to advance the value. Validation and `repair` predict verdicts, so `EvaluateOperation` does it too.
- **Test:** `TestAdvancedSourceThatIsRewrittenDuringTheUploadIsNotMerged`, `TestSourceThatAdvancesDuringEveryUploadIsMerged`, `TestMergeRequiresSourcesWithOnlyFastForwards`.
- **Cost:** 8 bytes of memory for each recent forced update. Each update of a source that keeps the merged commit, but is no proven fast-forward, costs one attempt. A proven one no longer does.
