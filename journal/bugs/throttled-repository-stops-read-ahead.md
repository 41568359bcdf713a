# One throttled repository stopped the read-ahead of all others

**Found by** a model that read the block cache during a test of store faults. In a test, another repository's read-ahead did not start, so its reader loaded each chunk when it needed it.

**Cause.** A throttled load held one of the instance's 32 slots through all its retries. After 2 s it also counted as a congested link, which leaves one slot, and the next throttled load took that.

**Fix.** The limiter tells a load when its repository is throttled while the bucket is not. The load then releases its slot, and does not count as slow. A throttled bucket is treated as before.

**Wrong guess.** That it is enough to tell a load before it waits for a permit. After 16 consecutive failures, most loads wait in the backoff of their retry instead.

**Cost.** The throttled repository's read-ahead is bounded only by the limiter, where it competes with that repository's other reads.

**Test.** `TestThrottledRepositoryDoesNotDelayTheReadAheadOfAnother`.
