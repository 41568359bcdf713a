# A Git LFS object in flight outlived a purge

**Found by** a review (by a model).

**Symptom.** A merge's copy, which continues after its call has ended, stored its object after the deleted repository was purged. So did an upload.

**Cause.** The log rejected the registration, and the object was left to a sweep.

**Fix.** After that rejection the writer deletes the object, unless a pin still keeps its prefix.

**Test.** `TestLateLargeObjectIsDeletedOnlyIfItsRepositoryWasPurged`.

**Second fix.** If the writer crashed with its PUT in flight, the object still stayed for an hour: that PUT was the upload's first write, so a purge could not know of it.
Each writer now stores a marker under `derived/` and then syncs, so it sees the deletion or the purge sees the marker. It repeats both every 15 s, and completes no request
2 minutes after the last success. The purge waits until the marker is gone, or until the store would refuse the signature (15 minutes more; `globalMaxSkewTime` in MinIO's source), and collects afterwards.

**Tests.** `TestLateLargeObjectOfACrashedWriterDoesNotOutliveAPurge`, `TestPurgeWaitsOnlyUntilALargeObjectWriteHasEnded`, `TestSlowLargeObjectWriteOutlastsItsFirstMarker`.

**Wrong guess.** That a fix needs a new format version. Release 0.2.0 does not read the marker. It writes none, so its own uploads are not covered.

**Regression.** At first an expired marker failed the upload after the store's 10 s of retries, which simulation seed 1075 showed. The writer now renews it and starts again (`TestLargeObjectWriteContinuesAfterItsMarkerHasExpired`).
A tester of changes (a model) found two more faults. The canceled copy of a hedged PUT arrived after a purge, so these PUTs are no longer hedged. And a throttled attempt kept the marker,
for which the purge of a renamed repository then waited (`TestWriteMarkerRemainsOnlyAfterAnAttemptWithAnUnknownOutcome`, `TestPurgeIgnoresTheWriteMarkersOfRenamedAndRestorableRepositories`).

**Rejected.** A check before the last byte alone does not cover a request that the network holds. A renewal inside that read could wait for the connection that the upload holds.

**Cost.** One sync after a failed copy or a rejected upload. A PUT, a sync and a DELETE, one after the other, per uploaded object and per batch of a merge's copies.
One LIST per related repository in a purge, and a wait of up to 17 minutes if the repository was deleted after a crash or a store failure during an upload.
