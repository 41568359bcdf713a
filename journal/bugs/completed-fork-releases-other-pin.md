# A restored fork released the pin of another fork

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** After a backup that overlapped a fork, a fork that was made after the restore lost its packs within 8 hours.

**Cause.** The holder of a replacement pin released the ID of its lost pin, which the restored log had given to the later fork. The fix that added
replacement pins had changed the lookup, but not the release.

**Fix.** The release names the pin that the lookup found. `isSoleUser` had the same mistake.

**Test.** `TestForkWithAReplacementPinReleasesOnlyThatPin`.

**Notes.** The change to `isSoleUser` has no test of its own.
