# MinIO answered with another repository's object of equal size

**Found by** an independent model test of changes, as the remainder of [two](minio-returns-other-object.md) [fixes](minio-returns-other-compressed-object.md), and reproduced by the developer (a model).

**Symptom.** Every second read of the only slot of a repository failed with EIO on MinIO 2025-01-20, while another slot of equal size was requested with HEAD. Release 0.4.0 had written both, and the repository had no `latest`.
Of 30 cold listings of refs, 17 showed the other repository's behind an nginx that hides MinIO's headers, 17 if it also rewrote ETags, and 14 without a proxy but with compression and slots of 16 KB.

**Cause.** The confirming listing compared ETags only for objects of up to 4 KiB on a recognized MinIO, because a proxy may rewrite the ETag of a GET. On an unrecognized store, larger objects were not confirmed at all.

**Fix.** One rule for every store that may be MinIO. A listing confirms the size of each object without a key digest. If the ETags differ, the GET is repeated with `If-Match` and the listed ETag, and only that answer counts.
MinIO evaluates the condition on the metadata that it sends, so a foreign object gives 412 whatever a proxy does to the ETag. The header is signed, so a proxy cannot drop it. A store that ignores it or answers 501 is not MinIO, and stays readable.
Above 16 MiB only the size is compared: MinIO keeps such content outside the metadata, and other stores differ in the ETags of multipart uploads.

All 90 listings were then right. A bucket of 0.4.0 with objects of 100 bytes to 20 MiB, and its multipart copy by rclone, were verified and cloned in eight combinations of SSE-S3, SSE-KMS, compression and the rewriting proxy.

**Wrong guesses.** GETs of the other object did not reproduce it, because only a request that needs no content returns its buffer to the pool. A foreign `latest` alone gave 503, and no leak.

**Test.** `TestContentOfAnotherKeyOfEqualSizeIsAFailureOfTheStore`, `TestLargeContentWithoutADigestIsConfirmed`, `TestProxyThatRewritesETagsServesOnlyTheListedObject` and `TestFailedConditionalGetProvesNeitherAbsenceNorContent`.

**Cost.** With the profile `unknown`, one LIST for a process's first read of each object above 4 KiB without a digest: those of 0.4.0, and multipart uploads. Behind a proxy that rewrites ETags, also a second GET of up to 16 MiB. Counted, not timed.
An unrecognized store that answers 412 to the ETag that it lists cannot serve objects of 0.4.0 until `--store-profile` names another profile. No such store is known.
