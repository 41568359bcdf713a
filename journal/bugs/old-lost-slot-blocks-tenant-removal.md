# An old lost slot kept a removed tenant's packs for good

**Found by** an independent model test of the operator's commands.

**Symptom.** A checkpoint hid a lost slot. `namespace purge` deleted the repository and exited with 1, `repair` then refused because of that deletion, and collection failed after the retention period.

**Cause.** The purge reads the log up to the deletion, to learn whether that was a rename. Collection's sample of earlier timestamps, from [an earlier fix](slow-clock-ends-retention.md), ignored a damaged slot but not an absent one.

**Fix.** The sample ignores both. The search for the end of the name's last repository skips unreadable slots after its creation, and fails only if one of them held that end or its freeze.

**Limit.** If the name has been used again, the lost slot precedes a creation, and purges of that name still exit with 1. Collection removes the deleted repository after its retention period.

**Failed attempt.** For that case, the scan skipped one lost slot, and computed the later sequence numbers backward from the current state. The purge in the expected-failure test then succeeded.
But a push that creates a repository looks like any other, so a lost slot that held a deletion merged two repositories: a name with three had two, and the purge did not report that a fork kept the Git LFS objects of the second.
With the slot, it did. That wrong answer is worse than the refusal, so the change was undone.

**Test.** `TestOldLostSlotDoesNotBlockTheRemovalOfATenant`, `TestOldLostSlotDoesNotKeepADeletedRepository`. `TestOldLostSlotOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName` is expected to fail.

**Cost.** For such a log, each search reads the slots again.
