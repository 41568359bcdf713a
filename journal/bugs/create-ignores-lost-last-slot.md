# `backup create` did not notice a lost last slot

**Found by** an independent model test of backups.

**How it showed.** It exited with 0, and omitted a tag and a fork that the fleet still served from checkpoints.

**Cause.** It took the newest listed slot for the head.

**Fix.** The same listing now includes the checkpoints, and a slot that one of them covers must exist.
Also, a log that `recover` had emptied was reported as lost for ever. The head marker of slot 0 now tells the two apart.

**Wrong guesses.** Head markers seemed to be further evidence. But `recover` leaves those of discarded slots, so recovered buckets would be reported as damaged.

**Cost.** None.

**Test.** `TestLostLastSlotIsReportedIfACheckpointCoversIt`, `TestLogThatARecoveryHasEmptiedLeavesTheBackup`.
