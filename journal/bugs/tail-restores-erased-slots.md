# A push stored erased slots in the tail again

**Found by** an independent check (a model). After `--erase-logs`, the actors and ref names were back under `derived/`.

**Cause.** An instance opens a new log after a reset, but the request whose own sync applies the reset keeps the old one. Its slot's tail took the earlier frames from that log's cache.

**Fix.** A tail starts at the last erasure.

**Test.** `TestPushThatAppliesTheErasureStoresNoErasedSlot`, and `TestPushCanPauseAcrossAnErasureAtEveryRequest`, which found nothing more.
