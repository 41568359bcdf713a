# A late push of a new commit was refused after a split, or the fence of an unfinished fork

**Found by** the simulation for the fence, in 1 of 20,000 seeds (3,004,303 on `generic`), and by an independent model test of the core for the split. A push waited at a paused instance while others created and deleted its branch.
It got "could undo a change", although the manual exempts a commit that the repository never had.

**Cause.** The absence of the commit proves that no slot after the last loss of objects holds a copy of the push. That slot was taken to be the validation floor.
A split or regrouping also raises the floor, and so does collection to stop an unfinished fork into that name. Neither drops an object.

**Fix.** The instance searches the slots up to the floor for a deletion, a pruning, a reset or the fence of a restore. A purge of single objects looked like a split in the log,
so a `condemn` now has an optional flag if it keeps every object. Release 0.4.0 ignores or drops the flag, which only restores the refusal.

**Replaced.** The first fix ignored a floor up to the slot that created the repository, which covers only the fence.

**Test.** `TestLatePushOfANewCommitIsRefusedOnlyAfterALossOfObjects`. The seed passes.

**Cost.** Two bytes in such a slot. A late push whose ref has changed reads the slots from the floor back to the last loss, at most those since 2 minutes before its arrival.
