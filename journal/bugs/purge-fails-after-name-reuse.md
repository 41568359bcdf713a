# A purge failed although its objects were gone

**Found by** an independent model test that recorded purges beside deletions and creations.

**Symptom.** A purge exited with 1 if its name was created, restored or deleted at any time before its end, which includes the wait of 16 minutes. A repetition would have applied to the newer repository.

**Cause.** Its last step required the same repository, although only the pruning and the release of deletions need that.

**Fix.** A later change does not fail a purge whose pruning has ended before it, and whose search finds no holder. The namespace commands still report every reused name.
A change before the end of the pruning still gives exit code 1, since the objects may then be in the newer deletion. The first version also failed a change during the deletion of garbage.

**Why that remainder has no fix.** If the repository is deleted before the pruning, its restorable packs have the objects. Removing them destroys a deletion that is newer than the purge, which was [a bug](paused-purge-destroys-later-deletion.md), and leaving them
makes exit code 0 false. The same holds for the repository that a restoration brings back. Only after a creation could the purge go on; the manual promises exit code 1 there too, and a repetition with `--deletion` completes it without touching the new repository.

**Test.** `TestPurgeSucceedsIfItsRepositoryIsDeletedAfterThePruning`, `TestPurgeSucceedsIfItsNameIsReusedAfterTheObjectsAreGone`, `TestPurgeSucceedsIfItsRepositoryIsDeletedDuringTheWait`, and `TestPurgeAcrossAChangeOfItsNameSucceedsOnlyWithoutTheSecret` at every store request.

**Cost.** Such a purge now waits like any successful one. For a small deleted repository, its 81 requests took 0.15 s, and the promised wait for the instances' cached states 10 s.
