# On MinIO, no checkpoint could cover a slot with damaged metadata

**Found by** a tester of the fixes (a model). It is a regression of the [confirmation of listed slots](lost-slots-under-busy-instance.md), and the delay one of the [comparison of slots](push-follows-undetected-slot-damage.md).

**How it showed.** MinIO omits such a key from listings, and answers its reads with 500. Each push took 10 s, and cold instances answered 503.

**Cause.** The writer of a checkpoint read each unlisted slot for the whole retry period, and then failed. Each push waited for another attempt.

**Fix.** Seven server errors, between which the store serves slot 1, count as damage, as they do for a checkpoint. If slot 1 itself fails, slot 2 is the control. On MinIO, the first push took 1.3 s and the next ones 0.1 s.

**Test.** `TestPushCoversAnUnreadableSlotThatListingsOmit`.

**Cost.** One more GET for each cached slot that a checkpoint's listing omits.
