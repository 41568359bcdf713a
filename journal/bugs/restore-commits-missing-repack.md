# A restored fleet committed a repack whose output the backup lacked

**Found by** the operator tester (a model). rclone listed `packs/` before a repack and `uploads/` after it. A combiner of the restored fleet
committed the `replace`, and the whole history was lost.

**Cause.** Any instance adopted any recent upload. A manifest may rely on other keys and other logs, and a backup is no snapshot of those.

**Fix.** A combiner skips uploads that were stored before its process started, by the store's clock. Instances start after a restore has
ended, so that is every upload of a backup. Listings have whole seconds, so within the start second only pushes that rely on nothing but
their own upload and [the anchor](restore-commits-dependent-push.md) are adopted. If the system clock disagrees with the `Date` header,
the start time is an upper bound. A start time that is too late only leaves uploads to their authors.

That rests on timestamps, so a second rule needs none. An anchor in a slot that the combiner has seen absent proves that the upload is newer than any restore. Without
that proof, it reads one byte of each pack and Git LFS object that the upload names, and skips the operations that rely on another log or delete data.

**Test.** `TestCombinerSkipsRestoredUploadsWhateverTheirTimestamps`, `TestCombinerSkipsUploadsFromBeforeItsProcess`, `TestStartTimeIsNotBeforeTheFirstRequestOnTheStoreClock`.

**Wrong guesses and alternatives.** Requiring the proof of every upload would leave the pushes of a cold burst to their authors. Uploads of 0.2.0 have no anchor: their keys are
checked. At the first one that relies on another log or deletes data, the instance lists the uploads, and from then on adopts only those with a higher base, such as a second announcement
(`TestDeletionOfAnEarlierReleaseIsAdoptedOnlyFromALiveAuthor`). [A later rule](restored-push-with-later-timestamp.md) replaced the comparison of bases, and covers pushes too.

**Cost.** A combiner that has just opened a log leaves some operations to a takeover, or to a second announcement after 16 slots.
