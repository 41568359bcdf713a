# A merge from a fork omitted Git LFS objects

- **Found by:** the api tester (a model).
- **Symptom:** The call answered `merged`, but the object of a merged file stayed in the fork if the target already stored its pointer.
- **Cause:** Only the blobs that the target lacked were searched for pointers. A stored pointer does not imply a stored object.
- **Fix:** If the fork has objects that the target lacks and that those blobs do not explain, the search also covers the whole trees of the
  source and of every commit that the branch does not reach. Copying all of the fork's objects was rejected: it would publish those of its
  other branches.
- **Test:** `TestMergeCopiesLargeObjectWhosePointerTheTargetStores`.
- **Cost:** Only [if the target stores such a pointer](fork-merge-reads-whole-tree.md): one walk of those trees, and a read of their blobs of at most 1 KiB.
