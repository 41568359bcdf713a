# After the loss of its checkpoints, a push waited for a read of every slot

**Found by** a tester of the fixes (a model). On a log of 4,000 slots, the push took 9.7 s and 4,061 requests. It was an unreleased regression.

**Cause.** The push [treated the uncached slot 1 as damaged](small-pushes-each-rewrite-ref-table.md) and waited for a checkpoint, which first searches the log for a repair.

**Fix.** That rule is reverted. The search remains a cost of the next checkpoint, for which a push waits only if it has detected damage.

**Test.** `TestPushAfterCheckpointLossDoesNotWaitForAScanOfTheLog`.

**Cost.** See the reverted rule.
