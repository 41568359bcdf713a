# `namespace purge` claimed another tenant's objects after a transfer

**Fixed** in format 4, by [a record of each transfer](../transfer-records.md). The rest of this entry describes the inference, which remains for transfers without one.

**Found by** an independent model test of off-boarding. A second one found the deleted repository.

**Symptom.** A repository was renamed to another namespace, whose tenant then deleted a branch, or the repository. The purge of the first tenant exited with 4 for those objects, and its printed command destroyed what the other could restore.
It also named that tenant's forks for what the repository had pruned, the repository for what it had discarded under an intermediate name, and the source of a transferred fork for its own objects.

**Cause.** The purge of an old name covers every unreachable object of the repository under its later names, and every object if it was deleted there.

**Fix.** A namespace purge omits the history of each value that a ref of the repository has had since it last left the namespace, and the [Git LFS objects](namespace-purge-ignores-lfs-of-transferred-repository.md) of that history or of its later names.
The values come from the logs of the later names. Their history comes from whichever existing or restorable copy stores them: the repository, or a descendant. So a pruning, rename or deletion changes nothing.
An object is only omitted on proof that such a ref reached it, and only for that repository, not for an earlier one of the name. The objects of its sources are omitted as for a deleted fork.

**Wrong guess.** Searching only the packs under the tenant's own names would be simpler. But the new name repacks those within a grace period, and the purge would then miss a branch that the tenant had deleted before the transfer.

**Failed attempt.** The first fix omitted the records and retired packs under the current name, so that the other tenant's forks were not named for what it had pruned.
An independent model test showed that the purge then exited with 0 while an earlier fork served a branch that the first tenant had deleted: once both have copied their packs, only those records name its objects. That part was undone.

**Second failed attempt.** The merged sources in the logs since the transfer counted as values of refs. That removed the false holders after a squash.
But if the source is a branch that the first tenant had discarded and an earlier fork has kept, the purge then found no holder while that fork stored a file that the squash had omitted.
That was undone, and `TestForkHoldsTheDiscardedHistoryThatTheTransferredRepositoryHasSquashed` shows it. No attempt was made for the files of a pruned branch.

**What remains.** The purge names the repository or its forks for objects that the other tenant has pushed, but that no ref ever reached, or that only lost slots show as reached.
An independent review showed two ordinary triggers. A squash merge from a fork copies the source's commits without a ref; by the code, so do a rebase, a conflict and a dry run.
And once a ref's value is pruned from every copy, its trees and blobs count as the first tenant's, so a fork that has them in another commit is named.
After a repack, nothing tells those from what the first tenant had discarded, and omitting them would repeat the failed attempt. A fix needs a list of the objects at the rename, which no release has stored.

**Test.** `TestTransferredRepositoryHoldsOnlyWhatTheTenantDiscarded`, `TestTransferredRepositoryIsNoHolderAfterItsDeletion`, `TestTransferredRepositoryAndItsForksDoNotHoldWhatItsRefsHaveReached`,
`TestTransferredForkDoesNotHoldTheObjectsOfASourceInAnotherNamespace`, `TestLostSlotOfADeletedTransferredRepositoryDoesNotMakeItAHolder`.
True holders: `TestForkHoldsWhatTheTenantDiscardedWhateverFollowsTheTransfer`, `TestDeletedTransferredRepositoryHoldsWhatTheTenantDiscarded`, `TestTransferredRepositoryHidesNoForkOfAnEarlierOneOfItsName`.
`TestTransferredRepositoryDoesNotHoldWhatItHasReceivedWithoutARef`, `TestTransferredRepositoryAndItsForkDoNotHoldTheSourceOfASquash`
and `TestForkDoesNotHoldAFileOfABranchThatTheTransferredRepositoryHasPruned` are expected to fail.
In 147 random histories on the real programs, no repository that served a discarded commit was named before the fix and omitted after it.

**Cost.** If that repository stores unreachable objects, one more walk, and a read of its slots since its last pruning. If objects are left, the states and pack indexes of its descendants;
and if one of those has such an object, one GET for each slot since the transfer, and one walk for each copy that has a value which no earlier one had.
