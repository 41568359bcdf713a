# A merged tree depended on the IDs of the merge bases

- **Found by:** the api tester (a model).
- **Symptom:** With three merge bases, 8 of 18 histories that differed only in commit IDs merged to other content than in git.
- **Cause:** The bases were merged in the order of their IDs. Git starts with the oldest, and merging is not associative.
- **Fix:** `FindMergeBases` returns git's order. Sorting by time is not enough: git breaks ties by the order of its search, which is now
  repeated, also through the virtual commits of a recursive merge and the unstored commits of a batch.
- **Test:** `TestSeveralMergeBasesHaveGitsOrder`. With 1,500 random histories it found no difference from git 2.39.5 or 2.56.0.
- **Cost:** A second walk, only if there are several bases.
