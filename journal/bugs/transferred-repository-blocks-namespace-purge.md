# `namespace purge` claimed what another tenant had discarded after a transfer (partly open)

**Found by** an independent model test of off-boarding.

**Symptom.** A repository was renamed to another namespace, whose tenant then pushed and deleted a branch. The purge of the first tenant exited with 4 for those objects, and its printed command destroyed the restorable branch.

**Cause.** The purge of an old name covers every unreachable object of the repository under its later names.

**Fix.** A namespace purge omits what any ref has reached under the repository's current name in another namespace, unless the old name has also had a deleted repository.

**Wrong guess.** Searching only the packs under the tenant's own names would be simpler. But the new name repacks those within a grace period, and the purge would then miss a branch that the tenant had deleted before the transfer.

**Failed attempt.** The fix first also omitted the records and retired packs under the current name, so that the other tenant's forks were not named for what it had pruned.
An independent model test showed that the purge then exited with 0 while an earlier fork served a branch that the first tenant had deleted: once both have copied their packs, only those records name its objects. That part was undone.

**What remains.** The purge names the repository or its forks for the other tenant's objects if that has pruned them, if no ref ever reached them, if it discarded them under an intermediate name, or if it has deleted the repository.
The same test found the last case, whose printed command destroys a restorable repository. No fix for it was built, since ignoring that repository would hide the same fork. A fix needs the objects that existed at the rename, for each holder.

**Test.** `TestTransferredRepositoryHoldsOnlyWhatTheTenantDiscarded`, `TestForkHoldsWhatTheTenantDiscardedAfterATransferredRepositoryHasPrunedIt`, `TestTransferredRepositoryHidesNoForkOfAnEarlierOneOfItsName`.
`TestForkOfATransferredRepositoryDoesNotHoldWhatThatHasPruned` and `TestTransferredRepositoryIsNoHolderAfterItsDeletion` are expected to fail.

**Cost.** If that repository stores unreachable objects, one more walk, and a read of its slots since its last pruning.
