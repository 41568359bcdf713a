# A killed restore of one repository could not be repeated after the next snapshot

**Found by** an independent model test of backups.

**How it showed.** The repetition exited with 4, and the repository stayed without its Git LFS objects.

**Cause.** It selected the newest snapshot, which had another slot than the creation named.

**Fix.** Without `--snapshot`, it continues with the snapshot that has that slot, if objects are missing or the newest snapshot holds the target itself with those refs.

**Wrong guesses.** Always continuing would let a finished restore of last week pass for one of the newest snapshot. The first fix still did so under the same name, which an independent model test of it found.

**Cost.** The repetition reads the index of each kept snapshot.

**Test.** `TestKilledRestoreOfOneRepositoryIsCompletedAfterLaterSnapshots`, `TestFinishedRestoreDoesNotPassForOneOfANewerSnapshot`, `TestFinishedRestoreUnderTheSameNameDoesNotPassForOneOfItsLaterState`.
