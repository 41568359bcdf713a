# `namespace purge` claimed what another tenant had discarded after a transfer

**Found by** an independent model test of off-boarding.

**Symptom.** A repository was renamed to another namespace, whose tenant then pushed and deleted a branch. The purge of the first tenant exited with 4 for those objects, and its printed command destroyed the restorable branch.

**Cause.** The purge of an old name covers every unreachable object of the repository under its later names.

**Fix.** A namespace purge omits what any ref has reached under the repository's current name in another namespace, and that name's records and retired packs.

**Wrong guess.** Searching only the packs under the tenant's own names would be simpler. But the new name repacks those within a grace period, and the purge would then miss a branch that the tenant had deleted before the transfer.

**Limit.** The purge still names the repository for objects that no ref ever reached, or that it discarded under an intermediate name, until a pruning drops them.

**Test.** `TestTransferredRepositoryHoldsOnlyWhatTheTenantDiscarded`, `TestForkOfATransferredRepositoryDoesNotHoldWhatThatHasPruned`.

**Cost.** If that repository stores unreachable objects, one more walk, and a read of its slots since its last pruning.
A fork is no longer reported for an object that the tenant discarded before the transfer, once the new name has pruned it and no pack under the tenant's names has it.
