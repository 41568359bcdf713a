# A retried upload was committed after its token was revoked

**Found by** a tester (a model), once, as a lead of [an earlier bug](revoked-push-is-uploaded-again.md).

**Cause.** Access was confirmed once per upload, before it waited for its turn and for a recent head. The store client then repeated the PUT for up to a minute, and a multipart upload has no time limit.

**Fix.** The check follows those waits, and the store client repeats it directly before each request of the upload: retries, hedges, parts and the completion.
If it fails there, the client gets "outcome unknown", because an earlier attempt may have been stored. Only a request that was sent with a valid credential can still store an upload.

**Test.** `TestUploadIsNotSentAfterARevocation`, `TestFailedWriteCheckAbortsAMultipartUpload`.

**Alternative.** A retry condition would miss hedges after a pause of the process, retries that wait for a throttled prefix, and multipart uploads.

**Cost.** No request: the revocation list is cached.
