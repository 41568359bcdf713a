# A valid push of 300 KB held 1,300 MiB

- **Found by** the push tester (a model).
- **Symptom.** Each tiny tree that was a delta on a wide one added 640 KB. Deltas on a commit with 80,000 parents had the same effect.
- **Cause.** The depth check kept every subtree entry that a delta removes, and the graph every parent.
- **Fix.** A tree of less than half its base's size is recorded by itself, and what remains is [charged](bug-push-references-memory.md).
  Parents would also cost memory in every later walk, so a pack may have at most 50,000 of them, and 4 more for each object.
- **Test.** `TestSmallDeltasOnWideTreeNeedLittleMemory` and `TestParentCountOfPushIsLimited`.
- **Cost.** The new limit. Real histories have less than one parent per object.
