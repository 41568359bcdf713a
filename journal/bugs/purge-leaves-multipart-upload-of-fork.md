# A purge left the multipart upload of a fork

**Found by** the collect tester (a model).

**Symptom.** The parts of a crashed push to a fork held the secret after the source's purge had exited with 0.

**Cause.** Only the collection of the purged name aborted multipart uploads.

**Fix.** A purge aborts them under every name that it searches, with one listing.

**Test.** `TestPurgeAbortsTheMultipartUploadsOfRelatives`.

**Cost.** A large push to a relative that overlaps a purge is sent to the store again.
