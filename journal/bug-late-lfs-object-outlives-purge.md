# A Git LFS object in flight outlived a purge

**Found by** a review (by a model).

**Symptom.** A merge's copy, which continues after its call has ended, stored its object after the deleted repository was purged. So did an upload.

**Cause.** The log rejected the registration, and the object was left to a sweep.

**Fix.** After that rejection the writer deletes the object, unless a pin still keeps its prefix.

**Test.** `TestLateLargeObjectIsDeletedOnlyIfItsRepositoryWasPurged`.

**Limit.** The store cannot fence a PUT in flight. If the writer crashes right after it, the sweep that the purge schedules for an hour later deletes the object.

**Cost.** One sync after a failed copy or a rejected upload.
