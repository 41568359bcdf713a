# A purge left a multipart upload after a restart of MinIO

**Found by** a developer (a model), who added a restart to the case of [the first multipart bug](minio-multipart-orphan.md).

**Symptom.** A purge exited with 0 while the parts of a crashed push held the secret.

**Cause.** MinIO lists a bucket's multipart uploads only if they began after its last start.

**Fix.** On MinIO, an uploader stores the key and the upload's ID under `multipart/` before the first part, and deletes that record afterwards.
Collection also aborts the recorded uploads. Those of earlier releases have no record, and are left to MinIO's own expiry.

**Test.** `TestAbortMultipartUploadsFindsThoseThatMinIOHasForgotten`. `TestAbortMultipartUploadsFindsAForgottenOneOfAnEarlierRelease` is expected to fail:
an abort needs the key, which holds the hash of content that nothing else in the bucket names.

**Why no fix exists for those.** After its restart, MinIO shows such an upload only to a request with its exact key, and a listing of objects omits it. So every request that
a purge can form has the same answer with and without the upload.

**Cost.** On MinIO, two round trips for each object above 16 MiB, and three for each sweep.

**The report.** That proof does not justify calling such a purge final. On MinIO and unknown stores, a purge that waits now exits with 1, and names the time for a repetition, if a searched log begins with a slot before format 3
and the bucket's `location/` key, which the first instance of 0.4.0 or later writes, is less than 30 hours old. Test: `TestPurgeOnMinIOIsNotFinalWhileAnUploadOfAnEarlyReleaseMayRemain`.
It costs one listing per purge there, and such failures for 30 hours after that upgrade or a `recover`.
