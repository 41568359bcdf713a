# MinIO could overwrite the first copy of a keyed merge (partly open)

**Found by.** An audit (a model), by reading the code after [the same defect lost a slot](bug-minio-slot-overwritten.md).

**How it showed.** On a simulated store that ignores conditions, the copy of a keyed merge was merged again a minute after a rollback.

**Cause.** Only the conditional PUT told a copy from the first request.

**Fix.** The call reads the key before it writes. Under the disk fault, that read fails.

**What remains.** Two concurrent copies can both find the key absent, and the later PUT can be delayed for any time. They then count as two calls. The
second undoes no rollback, but answers `up_to_date` in place of the first answer. A read-back would show each call its own write.

**Test.** `TestCopyOnAStoreThatIgnoresConditionsDoesNotUndoARollback`. `TestDelayedCopyOnAStoreThatIgnoresConditions` is expected to fail.

**Cost.** One GET and one round trip for each first copy of a keyed merge. A later copy saves a PUT and a round trip.
