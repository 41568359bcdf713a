# A Git LFS object in flight outlived a purge

**Found by** a review (by a model).

**Symptom.** A merge's copy, which continues after its call has ended, stored its object after the deleted repository was purged. So did an upload.

**Cause.** The log rejected the registration, and the object was left to a sweep.

**Fix.** After that rejection the writer deletes the object, unless a pin still keeps its prefix.

**Test.** `TestLateLargeObjectIsDeletedOnlyIfItsRepositoryWasPurged`.

**What remains.** If the writer crashes right after its PUT, the object stays until the sweep that the purge schedules for an hour later.
`TestLateLargeObjectOfACrashedWriterDoesNotOutliveAPurge` is expected to fail, and requires that sweep to delete it.

**Why.** A PUT can be conditional only on its own key, and the purge cannot know that key: the PUT is the upload's first write, so the bucket looks the same with and without it.
Once the purge has exited and the writer has crashed, only a later collection can act. A fix would need a record before every PUT, and a permanent placeholder under the key of
each open record, which keeps the ID of the purged content. That changes the format, and was not tried.

**Cost.** One sync after a failed copy or a rejected upload.
