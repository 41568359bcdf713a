# A warm instance answered 500 for an overwritten last slot that a checkpoint covers

**Found by** an independent model test of the read-back. On MinIO at 2-4 ms per request, the last slot of a collected repository was replaced with other bytes.
In 25 of 30 cases a warm instance then answered 500 until `repair`, while cold instances answered 200.

**Cause.** A sync by a listing reads the last applied slot again if its ETag has changed, and that read ignored checkpoints, unlike the one beside a probe.
Release 0.4.0 has the same code. The wait for the read-back made it common on a fast store, because the next sync is then old enough to be a listing.

**Fix.** A changed ETag gets the check of a probe: a damaged slot is accepted if a stored checkpoint of the same history covers it. A valid record of another writer still fails the log.
The tester's 30 cases now all answer 200.

**Test.** `TestListingSyncAcceptsADamagedLastSlotOnlyIfACheckpointCoversIt`. Its first form passed without the fix, because the memory store lists no ETag after a plain PUT.

**Cost.** None on an intact log. While the damaged slot is the last one, each sync by a listing also lists the log again and reads the checkpoint.
