# On MinIO, a slow instance never finished a ref listing beside a fast writer

**Found by** an independent model test of the log, with 70 slots a second and a reader's latency of 1 s.

**Cause.** MinIO's listings do not prove the head, so a sync probes until a slot is absent, 32 slots per round trip. The log grew faster.

**Fix.** Each full round also probes one slot at twice the previous distance. If that is absent, every slot from before the request precedes it, so the sync ends there.

**Cost.** One GET per round, from 32 probes on.

**Test.** `TestSlowColdReaderSyncsBesideAFastWriter`.
