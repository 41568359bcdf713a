# Pushes above 64 KiB starved on a slow store with failed requests

**Found by** the sixteenth tester of changes (a model). At about 1 s per request and 10% resets, a push of 100 KB took up to 129 s behind a busy instance.

**Cause.** A regression of [the check for damaged uploads](combiner-commits-damaged-upload.md). Nearly every listed upload preceded a failed request, and the combiner skipped
those above 64 KiB and all their later announcements.

**Fix.** It verifies uploads of up to 4 MiB, with 16 MiB in flight per instance. For a later announcement it verifies the first one's pack. If that is larger, or the content is in no upload,
it skips only the first announcement. A window of 32 slots or more marks a later announcement of Git LFS objects or of maintenance; a first one can have that too, on an old base or with a large manifest.

**What remains.** Such an announcement is adopted unverified. A live author stores its damaged pack again, but one that has crashed too does not
(`TestSecondAnnouncementOfALargeDamagedUploadIsNotAdopted` is expected to fail). Verifying every size would make a combiner download gigabytes after any failed request.

**Later fix.** With the profiles whose store skips syncs by default, the combiner does download the pack or Git LFS objects of such an announcement, in ranges of 4 MiB, and compares them with the hashes in their keys.
If that outlasts the window, the combiner stops writing, and the author can take over. That was [then extended](checks-for-lost-writes-had-exceptions.md) to every store that may lose writes, and the test passes.

**Test.** `TestIntactUploadIsAdoptedAfterAFailedStoreRequest`, `TestDamagedUploadIsNotAdoptedAfterAFailedStoreRequest`.

**Cost.** After a failed request, one GET of up to 4 MiB for each older undecided upload.
