# `namespace purge` ignored the Git LFS objects of a transferred repository

**Found by** an independent review of the [fix for transferred repositories](transferred-repository-blocks-namespace-purge.md), on the real programs.

**Symptom.** A tenant deleted a branch with a Git LFS object, and renamed the repository to another namespace. `namespace purge` exited with 0 and did not mention Git LFS,
while that repository or a fork served the object by its hash. Release 0.4.0 does that for an existing repository. For a deleted one it was a regression of that fix.

**Cause.** The purge searched for LFS prefixes only if the repository was deleted, and the fix skipped that for a transferred one, since the prefixes of its later names are the other tenant's.

**Fix.** The purge lists the objects under the prefixes from before the transfer, and applies the rule for git objects to their usual pointers.
If no ref is known to have reached any pointer of an object since the transfer, each repository that keeps its prefix is a holder. A prefix is deleted only whole,
so the remedy is that for any holder of Git LFS objects: delete the repository, after a copy if it is still needed. The output now refers to that procedure.
An object that the tenant uploaded and never committed counts too. An earlier reproduction with such an object expected 0, and now gets 4 unless it commits the pointer.

**Rejected.** Restoring the former search would name a deleted repository for the other tenant's own objects again, and would still miss an existing one.

**What remains.** The purge names a holder although the tenant had not discarded the object, if the other tenant has pruned the only branch with its pointer from every copy.
By the code, it also does for an object that has only a pointer in an unusual spelling. No attempt was made at either: both exit with 4, and omitting an object without proof would bring the leak back.

**Test.** `TestForkHoldsTheLargeObjectThatTheTenantDiscardedBeforeATransfer` and `TestTransferredRepositoryHoldsADiscardedLargeObjectUntilItIsDeletedAndCollected` fail without the fix.
`TestTransferredRepositoryDoesNotHoldLargeObjectsThatItsRefsHaveReachedOrThatItHasStoredSince` covers valid use. `TestTransferredRepositoryDoesNotHoldTheLargeObjectOfABranchThatItHasPruned` is expected to fail.

**Cost.** For a transferred repository, one LIST for each prefix and each 1,000 objects, and eight pointer IDs in memory for each object.
If it has such an object, the purge always walks it and reads the pack indexes of its descendants. That was not measured.
