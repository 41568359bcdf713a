# A warm instance never skipped damaged slots after its state

**Found by** the sixteenth tester of changes (a model). With its last slot and the next one zeroed, an instance answered 500 without end, while cold instances used a checkpoint.

**Cause.** The next slot links the cached state to the checkpoint. Its read error was returned, and the state was kept. If only the next slot was damaged, the instance ignored a checkpoint that saved fewer than 3 slots.

**Fix.** Without that link the instance discards its state, and reads as a cold one. A sync that finds damage applies any later checkpoint, and runs once more.

**Test.** `TestWarmInstanceSkipsADamagedNextSlotThatACheckpointCovers`.

**Cost.** One LIST for each sync that finds damage. Requests in flight fail when the state is discarded.
