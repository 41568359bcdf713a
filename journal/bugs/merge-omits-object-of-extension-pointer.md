# A merge did not copy the object of an untouched pointer with an extension

- **Found by:** the model that limited a merge's search for pointers.
- **Symptom:** The branch already has a pointer with an `ext-` line and lacks its object. The fork has the object, and no merged commit touches
  the file. The object is not copied, although it belongs to the source's last commit.
- **Cause:** The whole tree is searched only if the target stores a pointer whose ID follows from the object's ID and size. An `ext-` line holds another hash.
- **Tried:** Searching the whole tree whenever the fork has an object that the target lacks. That copies it, but
  `TestUnrelatedLargeObjectOfAForkCostsNoWalkOfTheTree` fails: ordinary merges from forks read every tree again, which is the worse bug.
- **Fix:** An object for which the fork stores a usual pointer needs no search. For any other, the trees of the unmerged commits are searched
  for unusual pointers. An instance remembers the top directories that have none, and runs one such search per repository at a time.
- **Test:** `TestMergeCopiesTheObjectOfAnUntouchedPointerWithAnExtension`.
- **Cost:** If a fork has an object without a usual pointer, as after a rejected push, the first merge on an instance reads every tree and small blob.
  30 concurrent ones with 100,000 files took 4.2 s in place of 1.9 s.
