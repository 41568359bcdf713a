# A late push of a new commit was refused after the fence of an unfinished fork

**Found by** the simulation, in 1 of 20,000 seeds (3,004,303 on `generic`). A push waited 4 s at a paused instance while others created and deleted its branch.
It got "the repository changed while the request was delayed", although the manual exempts a commit that the repository never had.

**Cause.** The absence of the commit proves that no slot after the last loss of objects holds a copy of the push. That slot was taken to be the validation floor.
Collection also raises the floor to stop an unfinished fork into that name, and drops nothing. The floor then covered the first push of the repository, which had created the same branch.

**Fix.** Such a fence reaches at most the slot that creates the repository, and every pruning follows that slot. For a floor up to it, the last deletion or reset counts as the last loss.

**Test.** `TestLatePushOfANewCommitAppliesAfterTheFenceOfAnUnfinishedFork`. The seed passes.

**Cost.** None.
