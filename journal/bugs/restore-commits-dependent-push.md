# A restored fleet committed a push that relied on slots which the backup lacked

**Found by** the operator tester (a model). After the manual's restore, `verify` passed. Concurrent pushes then started a combiner, a branch
appeared whose objects were in no live pack, and every clone failed.

**Cause.** An upload was bound to slot numbers, which a restored log uses again for other content.

**Fix.** A manifest has an anchor: the number and a digest of the last slot that its author had applied. A combiner adopts an upload only if
the log has that slot. The anchor is an optional CBOR field that slots omit, so 0.2.0 reads these uploads and slots, and no rule changed.
Uploads of 0.2.0 have none; [the start time](restore-commits-missing-repack.md) covers those in a backup.

**Test.** `TestCombinerSkipsUploadsThatFollowALostSlot`. `TestManualBackupUnderLoadRestoresEveryEarlierPush` runs the manual's commands with
rclone; it also passed once without the fix, so it does not show this bug.

**Wrong guesses and alternatives.** Rejected on paper: a format version 3, which fails pushes during each rolling upgrade; a digest in the
key's name, which old releases would store uncompressed in every slot; comparing the upload's time with its base slot's, which come from
different clocks.

**Cost.** The manifest in a push's key is CBOR: 171 bytes instead of 149 in the test's example, in the key and in the slot. A combiner reads
one slot for an anchor that it has not applied among the last 128.
