# The election of a combiner turned MinIO's overwrite into a damaged log (partly open)

**Found by** an independent check (a model). Two pushes raced while MinIO's reads of their slot failed, and the repository then answered 500.

**Cause.** MinIO [ignored the condition](minio-slot-overwritten.md), so both claims won. A winner listed the other push and wrote the next slot on its own claim, before it had read that back.
Also without the election, a writer that had read its competitor's slot ignored that its own PUT then succeeded, and wrote the next slot on the replaced one.

**Fix.** A push claims the role only after a lost race, or where it would otherwise list uploads beside its write. A PUT that succeeds for a slot with another known record fails the log.
The modelled bursts keep their limits.

| Build | Damaged logs in 8 runs on MinIO, of up to 20 races each | In 400 races in virtual time, where the slot is always overwritten |
|---|---|---|
| 0.3.0 | 0 | |
| Every push claims the role | 7 | 304 |
| No election | 0 | 77 |
| A claim needs a sign of contention | 0; one run on a loaded machine lost a push, which was not diagnosed | 74 |
| The same, and an overwriting PUT fails the log | 0 | 3 |

**What remains.** Under contention a combiner built on a slot that it had not read back, with or without the election, until [a later fix](minio-combiner-builds-on-overwritten-slot.md).

**Test.** `serial_listings_quiet.txt`, `TestWriterThatOverwritesAnAppliedSlotDoesNotBuildOnIt`. A race test with constant latencies passed without the fix, and was removed.
