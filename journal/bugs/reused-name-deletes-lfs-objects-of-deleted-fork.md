# After a restore, reusing a lost name deleted the Git LFS objects of its restorable fork

**Found by.** A tester of the fixes (a model).

**How it showed.** A backup had only the log of a deleted fork. After a push to the source's name, sweeps deleted the object, and the restored fork
answered 500.

**Cause.** The new creation made the prefix look like that of an earlier repository of the log, and no pin covered it. The check for forks without a
pin covered only packs.

**Fix.** Before it deletes a prefix, a collection reads the states of the linked forks.

**Test.** `TestReuseOfALostNameKeepsTheLargeObjectsOfItsDeletedFork`.

**Notes.** Cost: one LIST per deleted prefix. At first a linked fork's damaged log failed the whole collection; it now defers only the prefix
(`TestDamagedLogOfALinkedForkDefersOnlyTheLargeObjects`).
