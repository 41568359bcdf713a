# A merge from a fork read the whole tree

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** With 100,000 files and one unrelated Git LFS object in each fork, 30 concurrent merges took 25 s in place of 1.8 s.
- **Cause:** [The search for stored pointers](merge-omits-lfs-object.md) covered the source's whole tree for every unexplained object.
- **Fix:** An object's ID and size give the blob ID of its pointer, in four spellings. The whole tree is read only if the target stores such a
  blob. [Pointers with extensions](merge-omits-object-of-extension-pointer.md) have a search of their own.
- **Test:** `TestUnrelatedLargeObjectOfAForkCostsNoWalkOfTheTree`.
