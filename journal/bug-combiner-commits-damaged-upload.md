# A combiner committed an upload that the store's crash had damaged

**Found by** the third operator tester (a model). The store lost its newest slot, and left zeros in that slot's upload. `verify` passed, a later burst committed the upload, and every clone failed.

**Cause.** A combiner takes the manifest from the key, and never read the body.

**Fix.** A restart of the store shows as a failed request, or as 12 round trips without a reply, which includes a cold start. An upload that was stored in an earlier second than the last such event is
compared with the hash in its key. If it exceeds 64 KiB, or names a pack or Git LFS object under another key, it is left to its author. That [starved large pushes](bug-large-pushes-starve-on-flaky-store.md), and was changed.

**What remains.** The rule compares timestamps of the store. An author [checks its own upload](bug-author-acknowledges-damaged-upload.md).

**Test.** `TestCombinerSkipsADamagedUploadAfterAStoreRestart`, `TestCombinerSkipsAManifestWhosePackPrecedesAStoreRestart`.

**Alternative.** Reading every upload needs no clock, but adds a round trip and a GET to every contended push.

**Cost.** One GET for each such upload. A large one waits for a takeover, or for its second announcement.
