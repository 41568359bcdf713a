# Multipart uploads were never collected on MinIO

**Found by** the stress tester (a model).

**Symptom.** With a prefix in the store's URL, the parts of a crashed push stayed on MinIO after a purge that exited with 0.

**Cause.** MinIO takes the prefix of ListMultipartUploads for an exact key.

**Fix.** The listing has no prefix, and the client filters it.

**Test.** `TestAbortMultipartUploadsOnAStoreThatTakesAPrefixForAnExactKey`.

**Cost.** Each sweep also lists the incomplete uploads of other programs in the bucket.
