# An upload that relied on a lost slot was committed in another history

**Found by** the simulation: seed 25 under the race detector, and seeds 4,976, 11,662 and 12,789 once the check `history` covered an instance's own uploads.
Each case needs a store that loses acknowledged slots. The accepted push may then name objects that the repository lacks.

**Cause.** An instance moved from the lost history to the new one without applying the slots between them, so the hash chain was not compared:

- A delayed reply applied a lost slot after a sync had confirmed its predecessor, and the sync then skipped to a checkpoint.
- A sync stalled between its confirmation of a slot and its listing.
- A state whose ref table was lost was loaded again by its slot number alone.
- By reading: a combiner adopted an upload by a slot that it had not applied, and later applied another slot of that number.

**Fix.** Every skip confirms the slot that is last when the checkpoint arrives, unless a request of the same sync has shown it and that sync has taken at most 4 round trips. A reloaded state is compared
with the one that it replaces. A batch omits each upload whose anchor differs from the applied slot.

**Tests.** `TestCheckpointDoesNotSkipALostSlotWhoseReplyArrivesDuringTheSync`, `TestStalledSyncConfirmsItsLastSlotBeforeACheckpoint`, `TestLostTableIsNotRebuiltFromAnotherHistory` and
`TestBatchOmitsAnUploadWhoseAnchorWasReplacedAfterItsAdoption`.
