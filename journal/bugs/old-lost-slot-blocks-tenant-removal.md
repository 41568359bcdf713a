# An old lost slot kept a removed tenant's packs for good

**Found by** an independent model test of the operator's commands.

**Symptom.** A checkpoint hid a lost slot. `namespace purge` deleted the repository and exited with 1, `repair` then refused because of that deletion, and collection failed after the retention period.

**Cause.** The purge reads the log up to the deletion, to learn whether that was a rename. Collection's sample of earlier timestamps, from [an earlier fix](slow-clock-ends-retention.md), ignored a damaged slot but not an absent one.

**Fix.** The sample ignores both. The search for the end of the name's last repository skips unreadable slots after its creation, and fails only if one of them held that end or its freeze.

**Failed attempt.** If the name has been used again, the lost slot precedes a creation, and its purges still exited with 1. For that case, the scan skipped one lost slot, and computed the later sequence numbers backward from the current state. The purge in the expected-failure test then succeeded.
But a push that creates a repository looks like any other, so a lost slot that held a deletion merged two repositories: a name with three had two, and the purge did not report that a fork kept the Git LFS objects of the second.
With the slot, it did. That wrong answer is worse than the refusal, so the change was undone.

**Second fix.** The same scan, with the proof that it lacked. The log rejects a deletion after any creation or deletion that follows its observed slot, and since 0.3.0 that slot is the creation.
So an accepted deletion shows that the lost slots of its repository held neither. A gap while the name was free holds none if it has at most one operation, and a certain creation follows. The scan is then exact, and otherwise fails as before.

**What remains.** Purges of the name exit with 1 if the lost slot held a creation, a deletion or a step of a rename; if slots of two of its repositories are lost; if a repair follows the gap; or if a release before 0.3.0 made the deletion.
The failed attempt above is that for these cases. Only the lost slot names the source of a fork that has been released, so a purge that went on could not search it. Collection removes deleted repositories after their retention period.

**Test.** `TestOldLostSlotDoesNotBlockTheRemovalOfATenant`, `TestOldLostSlotDoesNotKeepADeletedRepository`, `TestOldLostSlotOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName`.
`TestIncarnationsAcrossLostSlotsAreExactOrAnError` removes each slot and each nearby pair from random logs with forks, renames and restores, and compares the scan with that of the whole log.
`TestLostDeletionOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName` is expected to fail.

**Cost.** For such a log, each search reads the slots again. Across an earlier repository's gap, a process reads the rest of the log twice, and caches the result.
