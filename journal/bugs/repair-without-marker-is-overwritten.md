# After a repair by 0.2.0, a running instance checkpointed its old state

**Found by** a tester of the fixes (a model). It is a regression of the [repair marker](running-instance-checkpoints-after-repair.md).

**How it showed.** Even after the restart, the instance listed a ref that the repair had dropped. Clones failed, and `verify` exited with 5.

**Cause.** Only a marker showed a repair, and 0.2.0 stores none. The [comparison of slots](push-follows-undetected-slot-damage.md) also took the rebuilt slot for a damaged one, and covered it at once.

**Fix.** A valid record that differs from the cached frame counts as a repair. If the checkpoints have vanished from a log without a marker, the writer of the next one searches for a rebuilt slot.
If there is one, it replays the log, and a different state counts as a repair. So an [old repair](damaged-checkpoint-reports-old-repair.md) does not.

**What remains.** A repair by 0.2.0 goes undetected if the log has a marker or a new checkpoint, and the rebuilt slot is an old one. That release's `repair` asks for a restart of the instances.
`TestRepairWithoutMarkerIsDetectedOnALogWithAMarkerOrCheckpoint` is expected to fail.

**Attempt.** Searching for a rebuilt slot before every checkpoint fixed both cases, but each checkpoint of every log then read all its slots. `TestRepairBeforeALoadedCheckpointIsNotReportedAsALostSlot`
(64 requests, limit 7) and `TestColdSyncTakesTwoRoundTripsWhateverTheHistory` failed. The keys at the top of the log are the same as after a loss of checkpoints, or after another instance's ordinary checkpoint, so a listing cannot select the repaired logs.

**Test.** `TestRepairWithoutMarkerIsNotOverwrittenByACheckpoint`, `TestEarlierRepairWithoutMarkerDoesNotBlockCheckpoints`.

**Cost.** After the loss of all checkpoints, the next one is preceded by up to two reads of every slot.
