# On MinIO, a repaired log was never backed up again

**Found by** an independent model test of backups.

**How it showed.** After `repair --force` of a slot that MinIO could not read, every `create` exited with 5, and no snapshot had a later push.

**Cause.** `create` had to read every slot, also one that a reset supersedes.

**Fix.** It stores a placeholder for an unreadable slot that the last reset supersedes. Conversely, a corrupt slot that no reset supersedes is now reported; any later reset had hidden it.

**Cost.** Two more reads for such a log, and one retry period for the slot when it is first copied.

**Test.** `TestSlotThatStaysUnreadableAfterItsRepairDoesNotStopTheBackup`, `TestDamagedSlotThatNoRepairSupersedesIsReported`.
