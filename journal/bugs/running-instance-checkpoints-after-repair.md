# A running instance checkpointed its old state after a repair

**Found by** the developers (models), who had documented it: the manual told operators to restart the instances.

**Cause.** The writer of a checkpoint compared only the slots of one listing page with its own.

**Fix.** `repair` stores an empty object `log/<repository>/repair-<nonce>`, before and after it deletes the checkpoints. Every listing of the log shows that key, and earlier releases ignore it. An instance that lists a new one
stores no further checkpoint or tail of its state, and loads the log again for the next request. A write in progress [may fail](first-write-after-repair-uses-old-state.md). The latest checkpoint after a repack is preceded by a listing if the last one is over 12 round trips old.

**Checkpoints in flight.** A write that ends over 12 round trips after its listing is followed by another listing. If that shows a new marker, the writer deletes its checkpoint, and stores a marker for the instances that have
loaded it. `repair` waits for the faster writes, and then lists and deletes the checkpoints again. That also removes those that were stored after its first listing.

**What remains.** A cold instance can load a late checkpoint in the two round trips before its deletion, and it stays if its writer crashes or fails then (`TestCheckpointInFlightDuringARepairIsNotLoaded` is expected to fail).
No store request can cancel a write, so the checkpoint would have to name the marker, which changes its format. An instance serves its old state until it lists the log.

**First fix.** An instance that listed no checkpoint read the whole log backward in search of a rebuilt slot. That missed a repair after which another instance had stored a checkpoint, did not cover repacks, and
[reported old repairs](damaged-checkpoint-reports-old-repair.md). A listing before every latest checkpoint exceeded the request limits of settling and pruning.

**Test.** `repair/running_instance_test.go`, `repolog/repair_detection_test.go`, `TestRunningInstanceWritesNoCheckpointAfterARepair`.

**Cost.** One LIST after a slow repack, or a slow first push, and one more empty object per repaired repository.
One LIST after a slow checkpoint. `repair` takes 1 s and 26 round trips longer.
