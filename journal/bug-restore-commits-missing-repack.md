# A restored fleet committed a repack whose output the backup lacked

**Found by** the operator tester (a model). rclone listed `packs/` before a repack and `uploads/` after it. A combiner of the restored fleet
committed the `replace`, and the whole history was lost.

**Cause.** Any instance adopted any recent upload. A manifest may rely on other keys and other logs, and a backup is no snapshot of those.

**Fix.** A combiner skips uploads that were stored before its process started, by the store's clock. Instances start after a restore has
ended, so that is every upload of a backup. Listings have whole seconds, so within the start second only pushes that rely on nothing but
their own upload and [the anchor](bug-restore-commits-dependent-push.md) are adopted. If the system clock disagrees with the `Date` header,
the start time is an upper bound. A start time that is too late only leaves uploads to their authors.

**Test.** `TestCombinerSkipsUploadsFromBeforeItsProcess`, `TestStartTimeIsNotBeforeTheFirstRequestOnTheStoreClock`.

**Wrong guesses and alternatives.** Checking that each named key exists needs no clock, but misses operations that rely on another log, such
as the last step of a rename or an `unpin`, and collected orphans. The rule assumes that the store's clock does not step back between the
restore and the start.

**Cost.** A combiner that has just started leaves older uploads to a takeover by their authors.
