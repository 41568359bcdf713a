# MinIO answered with another tenant's object (partly open)

**Found by** an independent model test of the core, with read errors injected into a real MinIO.

**Symptom.** While the reads of one small file failed with EIO, a Git LFS download sent another namespace's object with status 200. With the error on `latest`, a cold instance served another repository's refs and files.

**Cause.** MinIO 2025-01-20 parses a pooled buffer although the read failed, and so returns the metadata and content of a small object that it handled last. A checksum cannot notice that, and no stored object named its key.

**Fix.** With the profiles `minio`, `minio-patched` and `unknown`, each PUT stores a digest of its key as metadata. A GET that returns another digest fails like any read of a corrupt object.
A Git LFS download of up to 8 MiB is also hashed before its first byte, and every chunk must have its exact size.

**Test.** `TestContentOfAnotherKeyIsAFailureOfTheStore` and `TestDownloadSendsNoOtherContentThatTheStoreReturns`.

**Cost.** One header per write. One SHA-256 per download of up to 8 MiB, and a range of such an object reads all of it. On those stores, an object that another program copies to a different key with its metadata is unreadable.

**Still open.** If the object that MinIO returns instead was written by 0.4.0 or by a copying tool, it has no digest, and looks like the requested one. Refusing objects without a digest would make every released bucket unreadable,
and a second read can get the same buffer. `TestContentOfAnotherKeyFromAnEarlierReleaseIsAFailureOfTheStore` is expected to fail. A backup and restore rewrites every object.
