# A damaged slot under a checkpoint blocked pushes

**Found by** the ninth tester of changes (a model), after [pushes began to read the two slots before theirs](bug-lost-slots-under-busy-instance.md).

**Cause.** A checkpoint stood in for its slot if that was absent, but not if it was damaged.

**Fix.** It does so in both cases. An instance that had read the slot itself before the damage must load the repository again.

**Test.** `TestDamagedSlotThatACheckpointCoversBlocksNoPush`.
