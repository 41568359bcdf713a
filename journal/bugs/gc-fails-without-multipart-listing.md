# Every gc failed without the permission to list multipart uploads

**Found by** the fleet tester (a model).

**Symptom.** `doctor` exited with 0, but `gc` with 1 and a hint about other permissions. A purge stopped before it named the holders.

**Cause.** Every error of the multipart cleanup ended the collection. An earlier change had corrected only the advice of `doctor`.

**Fix.** `AccessDenied` for the listing or an abort becomes `ErrMultipartCleanupDenied`, which names both permissions. A collection warns. A purge does
its other steps and names the holders; without any, it keeps its record and exits with 1. `gc` had discarded the warnings of maintenance, and now prints them.

**Test.** `TestDeniedMultipartCleanupFailsOnlyTheEndOfAPurge`, `TestDeniedListingOrAbortOfUploadsNamesThePermissions`.
