# The election of a combiner turned MinIO's overwrite into a damaged log (partly open)

**Found by** an independent check (a model). Two pushes raced while MinIO's reads of their slot failed, and the repository then answered 500. Each run has up to 20 races, on a loaded machine.

| Build | Runs of 8 with a damaged log | With a lost push |
|---|---|---|
| 0.3.0 | 0 | 0 |
| Every push claims the role | 7 | 0 |
| No election | 0 | 0 |
| A claim needs a sign of contention | 0 | 1 |

**Cause.** MinIO [ignored the condition](minio-slot-overwritten.md), so both claims won. Each winner listed the other push and wrote the next slot on its own claim, before it had read that back.

**Fix.** A push claims the role only after a lost race, or where it would otherwise list uploads beside its write. The modelled bursts keep their limits.
Under contention a combiner still builds on a slot that it has not read back, with or without the election. The lost push is probably the open part of the overwrite, and was not diagnosed.

**Test.** `TestTwoPushesOnAnOverwritingMinIOLeaveAReadableLog`. It orders a writer's read after its own PUT. With that order left random, the log is still damaged in 8 of 20 runs, and in 2 of 20 without the election.
