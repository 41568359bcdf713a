# A merge was refused for an estimate, and its conflicts had no bound

- **Found by:** the fourth tester of changes, and a tester's lead from the code (models).
- **Symptom:** With `--memory-limit 256MiB`, a merge of a 14 MB text got 400. An answer listed every conflicting path of up to 1,000 sources.
- **Cause:** [A charge above the limit of a request](merge-exceeds-memory-limit.md) refuses the merge, and the charge for a text assumes
  the worst case of 500,000 distinct lines. Paths were not charged, and a repeated subtree multiplies them.
- **Fix:** The charge for a text is reduced to the limit of a request, but not below the three versions themselves. A merge keeps, and an
  answer lists, 1 MiB of paths; `reason` says if more conflict.
- **Test:** `TestUpperBoundOfATextMergeDoesNotRefuseIt`, `TestConflictingPathsOfACallAreBounded`.
