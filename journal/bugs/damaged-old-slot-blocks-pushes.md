# A damaged slot under a checkpoint blocked pushes

**Found by** the ninth tester of changes (a model), after [pushes began to read the two slots before theirs](lost-slots-under-busy-instance.md).

**Cause.** A checkpoint stood in for its slot if that was absent, but not if it was damaged.

**Fix.** It does so in both cases.

An instance that had read the slot itself before the damage still failed its pushes, and wrote no checkpoint while the slot was among the last 12. It now writes that checkpoint, and continues if a
stored checkpoint of its own history covers the slot. Without one, cold instances cannot read the log, so the push fails, and the logged error names the slot and `verify`. By its code, 0.2.0 could acknowledge such a push.
That check reads 128 bytes of two slots. [Another](push-follows-undetected-slot-damage.md) finds damage elsewhere.

**Alternative.** Covering one of the two newest slots with a new checkpoint would keep pushes going. It was not built: the unreadable slot may be another writer's, whose acknowledged pushes it would hide.

**Test.** `TestDamagedSlotThatACheckpointCoversBlocksNoPush`, and three in `repolog/damage_test.go`.
