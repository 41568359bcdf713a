# On MinIO, each API read waited for a damaged slot that a checkpoint covered

**Found by** a tester of the fixes (a model). It is a regression of the [confirmation of the last slot](warm-reader-serves-detached-slot.md). Each read took 7.6 s.

**Cause.** Each confirmation made seven attempts before it accepted the checkpoint. Those failures counted as interruptions, which made the same slot suspect again.

**Fix.** The reader records the slot as unreadable. Later confirmations make one attempt, whose server error is no interruption, and then confirm the checkpoint. On MinIO, one read took 2 s and the next ones about 0.2 s.

**Alternative.** Without that attempt, the reader would miss a slot that was replaced.

**Test.** `TestRefListingsDoNotRetryAnUnreadableSlotThatACheckpointCovers`.

**Cost.** None on an intact log.
