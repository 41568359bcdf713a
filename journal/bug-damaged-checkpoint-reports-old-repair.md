# A damaged checkpoint made an instance report an old repair as a lost slot

**Found by** a tester of the fixes (a model). It is a regression of the [detection of repairs](bug-running-instance-checkpoints-after-repair.md).

**How it showed.** A repository was repaired, and its checkpoints were later damaged. A newly started instance logged `the store has lost an acknowledged slot`,
and a push in flight got "outcome unknown". The instance then reloaded the log and recovered.

**Cause.** A reader that had seen a checkpoint, and then listed none, took every rebuilt slot for a new repair, even one that it had replayed itself.

**Fix.** The reader keeps the SHA-256 of each rebuilt record that it applies, and the scan skips those. A slot number would not do: a second repair can rebuild the same slot with other content.

**Test.** `TestReplayedRepairIsNotReportedAsALostSlot`, which also checks that a second repair is detected.

**What remains.** An instance that skipped the rebuilt slot through a checkpoint still reports it once if every checkpoint is then deleted or discarded
(`TestRepairBeforeALoadedCheckpointIsNotReportedAsALostSlot` is expected to fail). A checkpoint does not record which repairs it includes. No fix was attempted for that case.

**Cost.** No requests; one hash and 32 bytes per replayed rebuilt slot.
