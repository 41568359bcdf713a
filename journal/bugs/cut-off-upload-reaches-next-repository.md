# A Git LFS upload that waited for the store reached the next repository

**Found by** an independent model test of the core.

**Symptom.** An instance lost the store for 8 s. An upload that it had received got 200 in the repository that took the name meanwhile, or revived the deleted name.

**Cause.** The upload took its time of arrival after the wait for the list of revocations. Pushes and API writes take it before.

**Fix.** The upload is bound to the log before that wait.

**Test.** `TestUploadThatWaitsForTheRevocationsDoesNotReachTheNextRepository`, which also checks that the upload succeeds without a change.

**Cost.** None.
