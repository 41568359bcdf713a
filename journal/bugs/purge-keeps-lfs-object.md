# A purge leaves the content of a Git LFS file (partly open)

**Found by** an independent review of the manual's caveats.

**Symptom.** `git hash-object` of a tracked file gives the ID of its pointer. The purge of that ID exited with 0, while the repository still served the content to anyone who knew its hash.

**Cause.** A Git LFS object is deleted only with its repository and all forks.

**Failed attempt.** An exhaustive model of the collection rules got a purger that unregisters the object, raises the floor, reads the state again and deletes the key, beside one uploader of the same content.
With the slot in the key, as packs have it, all 25 states are safe. With the stored key, which is only the hash, it loses data: the purger pauses before its DELETE, and then deletes an upload that was acknowledged meanwhile.
The store has no conditional delete, and release 0.4.0 writes that key, so a safe removal needs a new key layout and an operation that it would refuse.

**Fix of the report.** `purge --object` exits with 4, and names the object, if an ID is its pointer or its hash. It derives the pointers from the registered objects, so a repetition says the same.

`purge --all-unreachable` prints the registered objects whose pointers no ref reaches. Its exit code stays, because any force push leaves such objects, and every later purge of that repository would fail.
A pointer in an unusual spelling counts as unreachable. The manual's way to remove one, a copy of the repository, was run with git-lfs: no key had the content afterwards.

**Test.** `TestPurgeOfAPointerReportsItsLargeObject`, `TestPurgeOfAllUnreachableObjectsReportsALargeObjectThatNoRefReaches`. `TestPurgeRemovesALargeObjectThatNoRefReaches` is expected to fail.

**Cost.** Four hashes of about 130 bytes for each Git LFS object of the repository, and for `--all-unreachable` one more walk of a repository that has any.
