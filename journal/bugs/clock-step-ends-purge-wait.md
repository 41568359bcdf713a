# A forward step of the store's clock ended a purge's wait for Git LFS uploads

**Found by** a model's search for decisions that rest on the store's clock alone, and then shown on a cluster.

**Symptom.** The store's clock stepped 20 minutes forward while an object of a deleted repository was in flight. The purge exited with 0, and the object arrived afterwards.

**Cause.** The upload's marker looked expired until its next renewal, at most 15 s later. The purge's own collection deleted it.

**Fix.** Before that collection, a purge waits until each marker with less than 2 minutes left has been renewed or deleted, for at most 2 minutes. A writer sends nothing later without a renewal.
A first version ignored the markers of restorable repositories, as the later wait does. It never waited, since the purged one is restorable until the collection.

**A `gc` or a sweep** between the step and the renewal still deleted the marker, so a purge that also began in those 15 s did not wait.
Only a purge, which has waited, now deletes a marker that the host's clock calls recent. `TestCollectionAfterAForwardStepOfTheStoreClockKeepsTheMarkerOfALargeObjectWrite` was an expected failure until then.

**A regression of the wait,** found by an independent model test: with right clocks, an expired marker that no sweep had deleted also delayed the purge of a live repository that had been renamed or restored.
The wait now skips the markers of a repository that exists under some name. `TestPurgeIgnoresTheExpiredWriteMarkerOfALiveRepository` failed without that.
Such a purge deletes a marker that a step has aged, as that of any live repository does. So a deletion and a second purge before the renewal, within 15 s of the step, would not wait.

**The other periods, by reading only.** A forward step shortens them too, but loses no acknowledged write.

| Period | Effect of its early end |
|---|---|
| The grace period of an upload or a pack | A fence in the log precedes the deletion, so a push in flight is not committed with a deleted pack. A repair has less time to restore a slot that the store has lost. |
| The age of a multipart upload | The upload is aborted, so its completion fails, and nothing has been acknowledged |
| The grace period of Git LFS objects | It applies only to a deleted repository whose [retention](fast-store-clock-ends-retention.md) has ended |

`CheckForgottenUploads` compares with MinIO's own expiry, which follows the same clock, but runs only every 6 hours. So a purge within that time of a step can pass this check early. It concerns only uploads of releases before 0.3.0, in the 30 hours after the upgrade.

**Test.** `TestPurgeWaitsForALargeObjectWriteAcrossAForwardStepOfTheStoreClock` and `TestPurgeWaitsTwoMinutesForTheExpiredMarkerOfACrashedWriter` failed without the fix.

**Cost.** One LIST for each searched name. A purge waits 2 minutes for the expired marker of a crashed writer, unless a sweep has deleted it. A sweep on a host whose clock is behind deletes it that much later.
That cost is accepted: with every host 30 days behind, the marker outlasted 3 days of sweeps, and the purge of the deleted repository took 131 s instead of 10 s.
