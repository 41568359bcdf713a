# Each depth-1 clone compressed a large file again

- **Found by** the third tester of changes (a model).
- **Symptom.** 80 clones of a changed file of 30 MiB took 86 s of CPU instead of 2 s.
- **Cause.** The [first fix](fetch-resends-large-file.md) of another bug left the newest version as a delta on a version that such a clone lacks. Its cost had not been measured.
- **Fix.** The newest version is whole again. Its pushed delta becomes a forward delta, which later repacks copy. A pruning drops those of earlier repacks.
- **Test.** `TestFileAtEachSizeThresholdIsPushedRepackedAndFetched` requires both the whole entry and small fetches, after two repacks.
- **Cost.** None beyond that of the other fix.
