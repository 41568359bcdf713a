# On MinIO, a covered damaged slot failed pushes while the store throttled

**Found by** a tester of the fixes (a model). It is a regression of the [confirmation of the last slot](warm-reader-serves-detached-slot.md). With SlowDown for 20% of the requests, pushes took up to a minute or failed.

**Cause.** A slot counts as unreadable after seven server errors, each followed by a successful read of slot 1. Throttling of either request reset the count.

**Fix.** Throttling leaves the count unchanged for a caller that only skips the object.

**Alternative.** Never resetting it. Seven errors and then only throttling would prove damage, which deletes a checkpoint (`TestThrottlingAfterServerErrorsDoesNotProveDamage`).

**Test.** `TestPushSkipsACoveredUnreadableSlotDuringThrottling`.

**Cost.** None.
