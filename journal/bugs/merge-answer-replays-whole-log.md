# The copy of a keyed merge, and a stalled merge of `HEAD`, replayed the whole log

**Found by** an independent model test of [the fix for a copy's conflict](merge-copy-loses-conflict-reason.md), which caused it. A search for the same mistake found it in [that for a stalled merge](stalled-merge-of-head-lands-other-branch.md).

**Symptom.** 300 slots after a merge that was a conflict for a limit, each copy read every slot since the first: 16,021 requests and 37 s in a log of 16,000 slots.
A stalled merge of `HEAD` did so for each slot of a long stall that deleted a branch.

**Cause.** Both loaded an earlier state. The writer of a checkpoint deletes the old ones, so that load started at slot 1.

**Fix.** `LoadStateNearCheckpoint` replays at most 256 slots. Without such a checkpoint, the copy applies the limits in the current state, in which a Git LFS object of a later slot counts as missing.
The stalled merge is told to retry, as for any change that it cannot order.

**Limit.** Such a late copy keeps its status, but its reason says that the paths are unknown if the repository has since stored the oversized blob, has come to allow missing Git LFS objects, or the denied change has become trusted.
Three older loads can still start at slot 1: for a `blocked` source whose checks have changed since, and two for a source `HEAD` with an old observed slot.
No fix was tried for those, whose answers are exact. `TestMergeReadsNoSlotFromLongBeforeTheStateThatItNeeds` shows the first two kinds, and is expected to fail.

**Test.** `TestCopyOfAMergeKeepsItsConflictWithoutAReplayOfTheLog` and `TestStalledMergeOfHEADDoesNotReplayTheLog`, which counted 616 and 3,017 requests before.

**Cost.** A merge of `HEAD` is repeated by its client if a branch was deleted during a stall that has outlasted the checkpoints, even if that was not the default branch.
