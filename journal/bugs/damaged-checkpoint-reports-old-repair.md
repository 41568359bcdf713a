# A damaged checkpoint made an instance report an old repair as a lost slot

**Found by** a tester of the fixes (a model). It is a regression of the [detection of repairs](running-instance-checkpoints-after-repair.md).

**How it showed.** A repository was repaired, and its checkpoints were later damaged. A newly started instance logged `the store has lost an acknowledged slot`,
and a push in flight got "outcome unknown". The instance then reloaded the log and recovered.

**Cause.** A reader that had seen a checkpoint, and then listed none, took every rebuilt slot for a new repair, even one that it had replayed itself.

**Fix.** A repair now stores a [marker](running-instance-checkpoints-after-repair.md), and only a new marker counts. In a log [without one](repair-without-marker-is-overwritten.md), a rebuilt slot counts only if a replay yields another state.

**Test.** `TestReplayedRepairIsNotReportedAsALostSlot`, which also checks that a second repair is detected, and `TestRepairBeforeALoadedCheckpointIsNotReportedAsALostSlot`.

**First fix.** The reader kept a hash of each rebuilt record that it applied. That missed the records that it had skipped through a checkpoint.

**Cost.** None.
