# After `recover`, a purge took a later repository of a name for the source

**Found by** an independent model test of the operator's commands on recovered copies.

**Symptom.** A purge exited with 0 while a linked fork served the secret. Another named an unrelated repository as a holder, and printed a command that destroyed its restorable branch.

**Cause.** The source was the repository that had the name at the pin's sequence number. A log that has lost the pin uses that number again, possibly after the name is reused.

**Fix.** If the name owns a link, a repository that was created after the holder is not its source. The latest older one is, or the source is unknown, which counts as related to all.

**Regression.** An independent model test of this fix found that `recover` dates a rename that it repeats with the current time, so the fork went to an earlier repository of that name, and the purge ignored it.
Such a creation now never counts as younger, and an ancestor that only timestamps indicate leaves the root unknown: `TestPurgeFindsTheLinkedForkOfARenameThatRecoverHasRepeated`.

A further test found the same result if the copy lacks the creation of an intermediate fork, and an older repository had that name. So the root is now unknown whenever the source's name has a link for the holder:
`TestPurgeFindsTheForkOfARepositoryWhoseCreationACopyLacks`.

**Limit.** That compares the times of two slots, since existing links store nothing else. Only a fork or rename within the clock skew of its source's creation can be misjudged.

**Test.** `TestPurgeFindsALinkedForkAfterTheNameOfItsSourceIsReused`, `TestPurgeOfALinkedRenameIgnoresALaterRepositoryOfItsFormerName`.

**Cost.** One listing for each ancestor.

## An unrelated repository as a holder (partly open)

**Symptom.** An unknown root counted as related to all, so a purge named a later repository of the source's name as the holder of a common file, or the linked fork in a purge of that repository.

**Fix.** An unknown root keeps the sequence numbers of its known descendants and of the lost pin. A repository that was created from nothing at a higher number in one of those logs is no ancestor, and so unrelated. That needs no clock, and no request.

If the log has also lost operations before the pin, a later repository could still get a lower number. So `recover` now appends empty fences, 256 to a slot, until the source's sequence number reaches the pin's:
`TestPurgeTellsALinkedForkFromARepositoryThatFollowsTheRecovery`. It leaves a source without any log alone, since that log may still be copied.

**What remains.** The name can get such a repository before `recover` runs, after a `repair` or restore without it, or if the source's whole log is lost.

**Failed attempt.** I also ruled out each repository that is younger than the fork. The open test passed. But with the forking instance's clock 20 s behind, the source itself was younger, and its purge exited with 0 while the fork had the secret.
A holder too many costs the operator a `purge --object`, so I reverted it.

**Test.** `TestPurgeTellsALinkedForkFromARepositoryThatFollowsItsPin`, `TestPurgeFindsALinkedForkThatASlowClockDatesBeforeItsSource`. `TestPurgeTellsALinkedForkFromARepositoryThatReusesEarlierSequenceNumbers` is expected to fail.
