# MinIO answered with another tenant's object

**Found by** an independent model test of the core, with read errors injected into a real MinIO.

**Symptom.** While the reads of one small file failed with EIO, a Git LFS download sent another namespace's object with status 200. With the error on `latest`, a cold instance served another repository's refs and files.

**Cause.** MinIO 2025-01-20 parses a pooled buffer although the read failed, and so returns the metadata and content of a small object that it handled last. A checksum cannot notice that, and no stored object named its key.

**Fix.** With the profiles `minio`, `minio-patched` and `unknown`, each PUT stores a digest of its key as metadata. A GET that returns another digest fails like any read of a corrupt object.
A Git LFS download of up to 8 MiB is also hashed before its first byte, and every chunk must have its exact size.

**Test.** `TestContentOfAnotherKeyIsAFailureOfTheStore` and `TestDownloadSendsNoOtherContentThatTheStoreReturns`.

**Cost.** One header per write. One SHA-256 per download of up to 8 MiB, and a range of such an object reads all of it. On those stores, an object that another program copies to a different key with its metadata is unreadable.

**Second fix.** An object of 0.4.0 or of a copying tool has no digest, and looked like the requested one. Refusing those would make every released bucket unreadable, and a second GET can get the same buffer.
But MinIO reads the metadata for a listing on another path: while 152 of 509 GETs of an unreadable key returned another object, all 509 listings omitted the key.
So an answer of up to 4 KiB without a digest now counts only if a listing shows that key with its size and, on a recognized MinIO, its ETag. Status 416 needs the listed size too, or a smaller foreign object would make a key look truncated.
`TestContentOfAnotherKeyFromAnEarlierReleaseIsAFailureOfTheStore` shows it.

**Left open, and [fixed later](minio-returns-other-object-of-equal-size.md).** With the profile `unknown`, a foreign object of equal size passed if the read error ended before the listing.
Those replies equal the replies of a correct object behind a proxy that rewrites ETags, whose bucket a comparison would make unreadable. `--store-profile minio` selects the comparison.

**A regression.** An independent model test of an upgrade found every small Git LFS object of 0.4.0 unreadable on MinIO, and `verify`, `repair` and merges failing on small packs. A GET with a range above 1 MiB admits
one response body among its hedges, and the listing counted as a second. It is now outside that claim (`TestListingConfirmsASmallObjectBehindHedging`). The first tests had used the client without hedging, and only small ranges.

**Its cost.** On those stores, one LIST and one round trip for the first read of each such object by a process, and for each 416. On MinIO at 30-80 ms, also with its encryption, the first listing of refs that 0.4.0 had written took 0.54-0.67 s instead of 0.40-0.49 s.
Beside four instances of 0.4.0, the median push took 0.78 s instead of 0.67 s (two runs of 15 s each). Objects of this release cost nothing more.
