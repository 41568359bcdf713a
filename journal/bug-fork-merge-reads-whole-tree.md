# A merge from a fork read the whole tree

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** With 100,000 files and one unrelated Git LFS object in each fork, 30 concurrent merges took 25 s in place of 1.8 s.
- **Cause:** [The search for stored pointers](bug-merge-omits-lfs-object.md) covered the source's whole tree for every unexplained object.
- **Fix:** An object's ID and size give the blob ID of its pointer, in four spellings. The whole tree is read only if the target stores such a
  blob. Otherwise the search covers the blobs that the merged commits change, which includes pointers with extensions.
- **Test:** `TestUnrelatedLargeObjectOfAForkCostsNoWalkOfTheTree`.
- **Cost:** A pointer with an extension that the branch already had, and that no merged commit touches, does not get the fork's object.
