# `backup create` failed in a versioned bucket with the documented permissions

**Found by** an independent model test of assumptions about stores.

**How it showed.** It exited with 1, and advised suspending versioning.

**Cause.** The first version ID started the store guard's probe, which must delete its keys.

**Fix.** The backup's store has no guard. A backup has one conditional write, the record, and just before it `create` requires the store to refuse a second creation of the index. That also covers an unversioned store, which was never checked.

**Wrong guesses.** Ignoring the failed cleanup would leave the probe's keys behind with every snapshot.

**Cost.** One PUT per snapshot. The check is no race, so it does not detect a MinIO with several pools.

**Test.** `TestBackupToAVersionedBucketNeedsNoPermissionToDelete`, `TestBackupStoreWithoutPutIfAbsentGetsNoSnapshot`.
