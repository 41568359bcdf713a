# Comparisons used another merge base than git

- **Found by:** the api tester (a model).
- **Symptom:** If two merge bases had one commit time, `merge_base=true` listed other files than `git diff FROM...TO`.
- **Cause:** The tie was broken by ID.
- **Fix:** The first base in [git's order](merge-tree-depends-on-base-ids.md) is used.
- **Test:** `TestSeveralMergeBasesHaveGitsOrder`.
