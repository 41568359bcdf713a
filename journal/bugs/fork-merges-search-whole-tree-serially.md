# One pointer with an extension made every merge from a fork read the whole tree

- **Found by:** a tester of changes (a model).
- **Symptom:** With 100,000 files, 30 merges from forks that each had an unreferenced Git LFS object took 36 s.
- **Cause:** [The search for such pointers](merge-omits-object-of-extension-pointer.md) cached its trees only if it found none at all.
- **Fix:** The cache holds, for each tree, the objects of the pointers below it. A later search reads only changed directories. Those merges take 4 s.
- **Test:** `TestSearchForUnusualPointersReadsOnlyNewTrees`.
- **Cost:** The cache takes up to 8 MiB.
