# Snapshots omitted a Git LFS object that a rebuilt slot had registered

**Found by** an independent model test of backups.

**How it showed.** After a repair of a renamed or deleted repository, `create` and `restore` exited with 0, and the object was missing.

**Cause.** The state of such a name has only the prefixes of its objects, so `create` collects them from the slots. It read the stored slots, and not the substitutes of the reset.

**Fix.** After a reset it collects them again from the repaired history. `verify` and `restore` use the same list, so they also check deleted and renamed repositories.

**Wrong guess.** That a protected prefix needs every object that the log has ever registered under it. The seeded test renamed a recovered repository back, and `verify` expected an object that the recovery had dropped. Only registrations since the prefix became live count.

**Cost.** The backup's copy of the log is read once after each repair.

**Test.** `TestSnapshotHasTheLargeObjectThatARebuiltSlotRegistered`, `TestLargeObjectThatARecoveryHasDroppedIsNotExpectedWhenItsPrefixReturns`.
