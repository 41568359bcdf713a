# After a stall, an earlier rollback failed the deletion of its branch

**Found by** the ninth tester of changes (a model).

**Cause.** [The search for a repetition](partitioned-body-reverts-rollback.md) matched any update from the same old value.

**Fix.** Only a deletion now counts as the repetition of a deletion. The API answers the remaining refusals with 503 instead of 500.

**Test.** `TestLateDeletionOfARolledBackBranchIsAccepted`, `TestUnorderedChangeAsksForARetry`.
