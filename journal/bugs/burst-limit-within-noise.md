# The limit of a modelled burst on MinIO was within its noise

**Found by** CI on a loaded machine. `TestBurstOnEachProfile/minio_on_a_rotational_drive` then failed in 4 of 12 runs, with a p99 of 14.6 to 15.4 round trips against a limit of 15.

**Cause.** Pooled seeds run in parallel, so the scheduler varies their figure by a few percent. Each limit should therefore be 4 standard deviations above its figure. This one was set for a
[p99 of 12.7](../minio-bursts.md). The figure was 14.8 when the test failed, probably since [claims need a sign of contention](minio-election-damages-log.md), and the limit was not measured again.

**Fix.** The [read-back before each slot](minio-combiner-builds-on-overwritten-slot.md) changed all six cases of the profile `minio`. Their latency limits are now the mean of 12 sets of seeds plus 4 standard deviations.
Those are wide, so a new case holds the same burst on `minio-patched`, which shares the election and the probing, to 13.2. It measures 10.5 ± 0.7.

**Test.** `COMMITLOAD_REPETITIONS=12 TEST_LONG=1 go test ./internal/dev/commitload -run TestBurstOnEachProfile`.

**Cost.** None in the product. A slowdown of up to 40% passes the widest of those limits.
