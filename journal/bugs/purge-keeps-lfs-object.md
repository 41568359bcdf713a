# A purge leaves the content of a Git LFS file

**Fixed** in format 4, by [three operations and a floor in the key](../lfs-removal.md). The rest of this entry describes format 3.

**Found by** an independent review of the manual's caveats.

**Symptom.** `git hash-object` of a tracked file gives the ID of its pointer. The purge of that ID exited with 0, while the repository still served the content to anyone who knew its hash.

**Cause.** A Git LFS object is deleted only with its repository and all forks.

**Failed attempt.** An exhaustive model of the collection rules got a purger that unregisters the object, raises the floor, reads the state again and deletes the key, beside one uploader of the same content.
With the slot in the key, as packs have it, all 25 states are safe. With the stored key, which is only the hash, it loses data: the purger pauses before its DELETE, and then deletes an upload that was acknowledged meanwhile.
The store has no conditional delete, and release 0.4.0 writes that key, so a safe removal needs a new key layout and an operation that it would refuse.

**Two attempts in Go.** Both unregister the object with a reset, which release 0.4.0 applies, and then delete its key.

1. With the repository otherwise unchanged, a later upload of the same content got the same key. The delayed DELETE removed it, and `verify` reported the acknowledged object as missing.
2. With a new `CreatedSlot`, that upload got another prefix, and survived. But the log then had no creation in that slot, which every release assumes: the next collection failed with `superseded` in each of 8 attempts.

**Why no fix exists in this format.** An instance of 0.4.0 derives the key from the name, the slot of the creation and the hash, and a DELETE can be delayed without bound by a pause. So the key is safe to delete only once that slot has changed,
which takes a deletion and a creation: the manual's copy. Keeping the registration instead makes a client skip its next upload of that content. The manual also promises that an object lasts as long as its repository, and git-lfs relies on that between its upload and its push.

**Fix of the report.** `purge --object` exits with 4, and names the object, if an ID is its pointer or its hash. It derives the pointers from the registered objects, so a repetition says the same.

`purge --all-unreachable` prints the registered objects whose pointers no ref reaches, and exits with 4 after it has removed everything else.
`gc` with zero periods prints them too, but keeps exit code 0: any force push leaves such objects, and released scripts use it to free space.
A pointer in an unusual spelling counts as unreachable. The manual removes one with [a copy of the repository](lfs-removal-steps-destroy-other-files.md).

**Test.** `TestPurgeOfAPointerReportsItsLargeObject`, `TestPurgeOfAllUnreachableObjectsReportsALargeObjectThatNoRefReaches`, `TestPurgeFailsForALargeObjectThatNoRefReaches`. `TestPurgeRemovesALargeObjectThatNoRefReaches` is expected to fail.

**Cost.** Four hashes of about 130 bytes for each Git LFS object of the repository, and for `--all-unreachable` one more walk of a repository that has any.
In a repository with such objects, only `purge --object` and a copy lead to exit code 0.
