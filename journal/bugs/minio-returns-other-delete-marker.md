# In a versioned bucket, a read error of MinIO hid an acknowledged push

**Found by** an independent model test of the core, as an untested lead, and reproduced by the developer (a model).

**Symptom.** On MinIO 2025-01-20 with versioning, the reads of the newest slot of 12 repositories failed with EIO while other keys were deleted. A warm instance listed all 12 without the acknowledged push, with status 200.
Without packlog, 1,594 of 1,851 GETs of such an object answered 404. In an unversioned bucket none did.

**Cause.** MinIO [parses a pooled buffer](minio-returns-other-object.md) after the failed read, and that may hold another key's delete marker. Every caller takes a 404 for absence, also a writer's proof that its slot is free, `verify` and `repair`.

**Fix.** With the profiles `minio`, `minio-patched` and `unknown`, a 404 that names a delete marker counts only if a listing of that key's versions shows one. Listings read the metadata on another path: in 373 of 373 they omitted the unreadable key.
Otherwise the read fails like that of a corrupt object. All 12 listings then waited for the end of the fault and showed the push. MinIO permits that request with `s3:ListBucket`; a store that denies it keeps its 404.

**Rejected.** Repeating the GET: successive answers often had the same foreign marker. Failing every marker of a slot: `recover` deletes slots whose numbers are used again.

**Test.** `TestDeleteMarkerOfMinIOProvesAbsenceOnlyIfItIsListed`.

**Cost.** In a versioned bucket on those stores, one LIST and one round trip for each read of a deleted key, such as the tail of a settled log. None without versioning, or for a key that never existed.
