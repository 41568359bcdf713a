# A keyed push applied again after a rename

**Found by** the second record tester (a model).

**Symptom.** A keyed `git push` was applied and rolled back, and the repository was renamed. The same command followed the redirect, and reverted the rollback.

**Cause.** Request IDs stay in the log of the old name, and the new name's log starts without any.

**Fix.** For 11 minutes after a rename, a keyed push also searches the former names' logs, backward from the freeze to the repository's creation.
Those slots never change, so each instance reads them once. API writes need no search, since their ID includes the path.

**Test.** `receivepack/rename_copies_test.go`.

**Rejected.** Copying the IDs into the creation would change the format, and still lose displaced ones. The old name's state may hold the IDs of a later repository.

**Cost.** In those minutes, an instance's first keyed push takes up to 3 more round trips, and each one a lookup. One without a new commit reads all those slots.
Rejections outside those slots have [their own fix](rejected-keyed-push-applies-under-new-name.md).
