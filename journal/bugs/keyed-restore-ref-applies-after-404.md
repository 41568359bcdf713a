# The copy of a `restore-ref` that had got 404 was applied

**Found by** an independent model test of the core.

**Symptom.** A keyed `restore-ref` got 404 for a value past its retention period. After a client had pushed that commit again, the copy got 200.

**Cause.** `RestoreRef` turned the unrecorded verdict `Invalid` into 404 without recording it. The rejections for a lost or rebuilt slot were not recorded either.

**Fix.** Each of its rejections with status 404 goes through `ConfirmRejection`. `Restore` already passed every error to it.

**Test.** `TestCopyOfARefRestorationPastRetentionGetsTheSameRejection`. Without the fix, the copy succeeds. The lost and rebuilt slots have no test with a key.

**Cost.** Two round trips for such a keyed rejection.
