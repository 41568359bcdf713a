# A combiner committed an upload that the store's crash had damaged

**Found by** the third operator tester (a model). The store lost its newest slot, and left zeros in that slot's upload. `verify` passed, a later burst committed the upload, and every clone failed.

**Cause.** A combiner takes the manifest from the key, and never read the body.

**Fix.** A restart of the store shows as a failed request, or as 12 round trips without a reply, which includes a cold start. An upload that was stored in an earlier second than the last such event is
compared with the hash in its key. If it exceeds 64 KiB, or names a pack or Git LFS object under another key, it is left to its author. That [starved large pushes](large-pushes-starve-on-flaky-store.md), and was changed.

**A clock that steps back.** The first rule trusted every later timestamp. One that is over 5 s from the current time, in either direction, now needs an anchor in a slot that was absent after the event, or the upload is compared too.

**What remains.** A step that matches, within 5 s, the time from the upload to its listing hides the restart (`TestCombinerSkipsADamagedUploadWithTheCurrentTimestamp` is expected to fail).
An author [checks its own upload](author-acknowledges-damaged-upload.md).

**Test.** `TestCombinerSkipsADamagedUploadAfterAStoreRestart`, `TestCombinerSkipsAManifestWhosePackPrecedesAStoreRestart`, `TestCombinerSkipsADamagedUploadWithAFutureTimestamp`.

**Attempt.** Requiring that anchor whatever the timestamp needs no clock, but no upload of a cold burst has one. Four cases of `commitload` failed: 0.55 reads of uploads per push (limit 0.01), $33.14 per million pushes (limit $33),
a p99 of 25.9 round trips with slow reads (limit 22), and 13.5 s to drain an overload (limit 12.5).

**Later fix.** With the profiles whose store skips syncs by default, which have other limits, the anchor is required whatever the timestamp. The modelled burst on MinIO sends under 3 more GETs per push,
together with [the read of the last slot](warm-reader-serves-detached-slot.md), and its p99 rises by under a round trip. That was [then extended](checks-for-lost-writes-had-exceptions.md) to every store that may lose writes, and the test passes.

**Cost.** One GET for each such upload. A large one waits for a takeover, or for its second announcement.
