# Trees that repeat one blob took repacks and clones past the memory limit

- **Found by** the push tester (a model).
- **Symptom.** After a push of 278 KB, with 150 directories of 100,000 empty files, the repack and each clone passed twice the limit of 512 MiB.
- **Cause.** A change list held a blob once for each entry that names it. The same mistake was in the walk of a shallow clone, which held all entries
  of a directory level, and in a walk's sum of change lists.
- **Fix.** A change list holds each object once, and a walk removes duplicates before it grows a large list. The builder of forward deltas keeps
  positions instead of 64 change lists, and that of bitmaps holds no tree while it recurses.
- **Test.** `TestMemoryOfWalkDoesNotGrowWithRepeatedEntries`, for both walks.
- **Cost.** Two map insertions for each changed entry, and a sort whenever a list of over 131,072 IDs doubles.
