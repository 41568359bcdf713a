# With MinIO's compression, a larger object of 0.4.0 reached another repository

**Found by** an independent model test of changes.

**Symptom.** With compression for all content types and a disk read error, an instance served another namespace's refs. With ordinary pushes through 0.4.0 that happened in 1 of 4 runs.

**Cause.** [The confirming listing](minio-returns-other-object.md) was skipped above 4 KiB. MinIO's limit applies to the stored file, and not to the object.

**Fix.** On a recognized MinIO, a listing confirms the key and size of every object without a key digest. Only small ones have their ETag compared. A bucket that 0.4.0 wrote, with objects of up to 70 MB, was read, collected and restored with encryption, compression and versioning.

Left open, and [fixed later](minio-returns-other-object-of-equal-size.md), as for small objects [behind a proxy](minio-returns-other-object.md): an object of equal size, if the read error ends before the listing. An unrecognized store confirms no large object.

**Test.** `TestLargeContentWithoutADigestIsConfirmed`.

**Cost.** On MinIO, one LIST and one round trip for a process's first read of each larger object of 0.4.0. Counted, not timed.
