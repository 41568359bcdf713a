# A revoked push was uploaded again

**Found by.** The second tester of clients (a model).

**Symptom.** A paused push was fenced and its subject revoked. The resumed instance stored a new upload, which was committed.

**Cause.** Only the API and Git LFS repeated the access check before each upload.

**Fix.** `ingest` passes its request's check to the log, for every transport. [Retries of the PUT](retried-upload-follows-revocation.md) were a second bug.

**Test.** `TestRevokedPushIsNotAnnouncedAgain`.
