# After a large slot, a small push on each instance rewrote the ref table

**Found by** a tester of the fixes (a model). It was an unreleased regression of an attempt to [cover damage of uncached slots](push-follows-undetected-slot-damage.md), and needed no fault.

**How it showed.** A push deleted 6,000 of 500,000 refs. Seconds later, one-ref pushes to four instances wrote 104 MiB, and took 1.1 to 1.5 s instead of 0.3 s. With a million refs, each instance exceeded a limit of 256 MiB.

**Cause.** A push to a quiet log treated a slot that was too large for the frame cache as damaged, and stored a checkpoint before it answered.
The wrong guess was that only one instance finds the log quiet. At the start of a burst all of them do.

**Fix.** That attempt is reverted, so its bug, which needs damage in the store and loses nothing, is a known issue again.

**Not tried.** Letting only the winner of a slot store that checkpoint, in the background. Each large slot would still cost a rewrite of the table without any fault.

**Test.** `TestSmallPushesAfterALargeSlotStoreNoCheckpoint`.
