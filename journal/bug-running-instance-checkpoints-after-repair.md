# A running instance checkpointed its old state after a repair

**Found by** the developers (models), who had documented it: the manual tells operators to restart the instances.

**Cause.** The writer of a checkpoint compared only the slots of one listing page with its own.

**Fix.** `repair` deletes every checkpoint. An instance that has seen one, and now lists none, reads the slots backward before it stores another. If one was rebuilt, it discards its state.

**What remains.** If a restarted instance stores a checkpoint first, the listing looks as on any shared log. `TestRunningInstanceWritesNoCheckpointAfterARepair` asserts the fixed cases, and
expects that one to fail. Closing it takes a repair counter in the format, or a read of the whole log for each checkpoint. Until its next checkpoint, the instance serves its old state.
After it has replaced the largest pack, it also stores the latest checkpoint without a listing. One was added there and removed, because settling then took 16 PUT and LIST, and pruning 25, against limits of 15 and 23.

**Alternative.** Discarding the state without the scan would fail the pushes in flight whenever an operator deletes checkpoints.

**Cost.** One GET per slot, in the background, after all checkpoints were deleted.
