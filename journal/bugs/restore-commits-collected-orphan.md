# A restore made a collected deletion committable again

**Found by** the operator tester (a model). The manifest of a killed `repo delete` stayed in the backup directory after collection. The
restored fleet committed it over later pushes.

**Cause.** The 5-minute limit on orphans uses the modification time, which a restore renews.

**Fix.** Combiners adopt a deletion only with [a proof that it is newer than the restore](restore-commits-missing-repack.md).

**Test.** `TestCombinerSkipsRestoredUploadsWhateverTheirTimestamps`.

**Wrong guesses and alternatives.** A matching anchor alone does not help: the orphan's slot is in the backup.

**Cost.** None.

**A test that relied on the old rule.** `TestAbandonedPushOfThePreviousReleaseGetsPreconditions` failed in one of two full runs. Its instances had started in the
second in which 0.1.0 stored the upload, so they rightly left it undecided. The test now stores the upload after that second, and asserts the same.
