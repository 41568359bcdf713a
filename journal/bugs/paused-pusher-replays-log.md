# A paused pusher replayed the whole log, and its ref listings waited

**Found by** an independent model test of the core. An instance was paused after it had stored an upload, in a repository with a ref table. Meanwhile a ref was deleted, and `gc` deleted that table.
The instance then read all 3,000 slots, and every listing of that repository waited: about 100 s for 50,000 slots (calculated). Release 0.4.0 has it too.

**Cause.** An instance applies every slot that may hold the verdict on one of its uploads. The deletion needed a block of the lost table, and no checkpoint preceded the old state any more.

**Fix.** If the log has over 256 slots and only pushes wait, the instance reads those slots without applying them, checks their hash chain, and skips to the latest checkpoint.
Each push gets its verdict from the record, with that later state, as the copy of a keyed request does. Other operations need the states around their slot, and caused the replay until [a later fix](paused-writer-replays-log.md).

**Rejected.** Ending the push with an unknown outcome, although the log has its verdict. Applying the deletion without its block, which gives a state that differs from the log.

**Test.** `TestPausedPusherWithALostRefTableDoesNotReplayTheLog`. The simulation's logs are too short for this path, so it was also run with the limit of 256 set to 0.

**Cost.** One more GET on that path. Such a push does not update the tip hint or schedule maintenance; the next one does.
