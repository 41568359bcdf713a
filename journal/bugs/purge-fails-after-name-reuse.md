# A purge failed although its objects were gone

**Found by** an independent model test that recorded purges beside deletions and creations.

**Symptom.** A purge exited with 1 if its name was created, restored or deleted at any time before its end, which includes the wait of 16 minutes. A repetition would have applied to the newer repository.

**Cause.** Its last step required the same repository, although only the pruning and the release of deletions need that.

**Fix.** A later change does not fail a purge whose pruning has ended before it, and whose search finds no holder. The namespace commands still report every reused name.
A deletion or restoration before the end of the pruning still gives exit code 1, since the objects may then be in the newer deletion. The first version also failed a change during the deletion of garbage.

**Why that remainder has no fix.** If the repository is deleted before the pruning, its restorable packs have the objects. Removing them destroys a deletion that is newer than the purge, which was [a bug](paused-purge-destroys-later-deletion.md), and leaving them
makes exit code 0 false. The same holds for the repository that a restoration brings back.

**Failed attempt.** Letting a fork or rename into the name pass too. The search omits what the new repository reaches, so the purge succeeded while another fork had every object: `TestForkIntoThePurgedNameHidesNoHolder`.

**A creation during the pruning.** The purge of a deleted repository releases that deletion whatever the name holds by then, so only its exit code was wrong. It now succeeds if the log shows exactly one later repository, which has inherited nothing, and the search finds no holder.
The current state does not show that: a restoration, a rename and a creation leave a similar one, while the objects are under the new name.
Tests: `TestPurgeOfADeletedRepositorySucceedsIfItsNameIsCreatedAtAnyRequest`, `TestPurgeOfADeletedRepositoryFailsAfterAnyChangeButOneCreation`, `TestCreationDuringAPurgeHidesNoForkOfTheDeletedRepository`. It costs a read of the slots through that creation.

**Test.** `TestPurgeSucceedsIfItsRepositoryIsDeletedAfterThePruning`, `TestPurgeSucceedsIfItsNameIsReusedAfterTheObjectsAreGone`, `TestPurgeSucceedsIfItsRepositoryIsDeletedDuringTheWait`, and `TestPurgeAcrossAChangeOfItsNameSucceedsOnlyWithoutTheSecret` at every store request.

**Cost.** Such a purge now waits like any successful one. For a small deleted repository, its 81 requests took 0.15 s, and the promised wait for the instances' cached states 10 s.
