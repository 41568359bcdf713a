# Behind a proxy, a purge left the multipart parts of a crashed push on MinIO

**Found by** an independent model test of the assumptions about stores.

**Symptom.** A proxy hid MinIO's headers, and every process had `--store-profile minio`. After a restart of MinIO, a purge exited with 0, and the parts with the secret remained.

**Cause.** The records under `multipart/` were written and read only if a response had MinIO's headers.

**Fix.** Both MinIO profiles select them too.

**Test.** `TestNamedProfileFindsTheUploadsThatMinIOHasForgottenBehindAProxy`.

**Cost.** None.
