# On MinIO, two adjacent damaged slots blocked a warm instance

**Found by** a tester of the fixes (a model). The instance had applied slot 3 of 50, and slots 3 and 4 were damaged. Every request got 503 after 21 s, while cold instances served the repository.

**Cause.** The instance reads the next slot to prove that a checkpoint continues its history, and discards its state if that slot is damaged too. It took MinIO's server errors for an outage, and kept the state.

**Partial fix.** Server errors for that slot through seven attempts, while slot 1 is readable, count as damage. Later requests load the checkpoint and succeed.

**What remains.** The requests until then get 503, the first after 2.6 to 14 s (100 runs in virtual time) (`TestFirstPushAfterTwoCoveredUnreadableSlotsWithoutETagsSucceeds` is expected to fail). With both slots damaged, the instance has no proof of continuity, and a running request keeps its log.

**Later fix.** If the next slot is damaged, the instance lists its own last slot. An ETag that equals the digest of the cached bytes proves the same as the next slot would, so the first request succeeds, after the same retries.
The failure remains if the listing has no such ETag, as under SSE-KMS or with unreadable metadata, or if the slot is not cached. That costs one LIST.

**Replaced.** Waiting for the whole retry period, which took 60 s. It spared the requests in flight during a transient fault of exactly those two keys, but discarding a cache needs no proof of damage.

**Test.** `TestFirstPushAfterTwoCoveredUnreadableSlotsSucceeds`, `TestWarmReaderWithTwoCoveredUnreadableSlotsIsInvalidated`.

**Cost.** None on an intact log.

**Failed attempt: accept the checkpoint without a proof.** The push of the remaining case then succeeded. But if the store had also lost slot 3 and another history had reused it, the instance skipped to that history,
and a push that pointed a ref at a commit of the lost slot was accepted in slot 51. Both cases give the instance the same replies, so it must discard its state in both. The attempt was reverted.
