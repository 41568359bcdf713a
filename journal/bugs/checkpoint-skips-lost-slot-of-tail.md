# A checkpoint skipped a lost slot that had come from the tail

**Found by** the simulation: seed 1,206,694 with the profile `generic`, and seed 2,246 with a step of the store's clock. It needs a store that loses acknowledged slots, and a pause of an instance.
The accepted push may then name objects that the repository lacks.

**Cause.** [A skip confirms the last applied slot](upload-relies-on-lost-slot.md), but exempted the slots of the tail, since a listing has just proven those. That listing could be of another sync.
A cold instance was paused with the replies of its first sync unread, and the store lost its head. The first sync then applied the old tail, a push was validated on it, and a second sync skipped to a checkpoint of the new history.

**Fix.** A slot of the tail is confirmed like any other. The listing of the skipping sync still counts, if its ETag matches.

**Test.** `TestCheckpointDoesNotSkipALostSlotFromTheTailOfAnEarlierSync`.

**Cost.** Except on `aws`, at most one GET of 128 bytes beside the read of a checkpoint that follows a tail. No limit of `commitload` changed.
