# A merge does not copy the object of an untouched pointer with an extension (open)

- **Found by:** the model that limited a merge's search for pointers.
- **Symptom:** The branch already has a pointer with an `ext-` line and lacks its object. The fork has the object, and no merged commit touches
  the file. The object is not copied, although it belongs to the source's last commit.
- **Cause:** The whole tree is searched only if the target stores a pointer whose ID follows from the object's ID and size. An `ext-` line holds another hash.
- **Tried:** Searching the whole tree whenever the fork has an object that the target lacks. That copies it, but
  `TestUnrelatedLargeObjectOfAForkCostsNoWalkOfTheTree` fails: ordinary merges from forks read every tree again, which is the worse bug.
- **Test:** `TestMergeCopiesTheObjectOfAnUntouchedPointerWithAnExtension`, an expected failure.
