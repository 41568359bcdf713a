# A purge named the source of an earlier fork of its name as a holder (partly open)

**Found by** an independent model test of the purge.

**Symptom.** A name had once held a fork. `purge --all-unreachable` of its next, unrelated repository named that fork's source as the holder of an empty file, and never exited with 0.

**Cause.** The purge searches for all its objects in the relatives of every repository that the name has had.

**Fix.** A deleted repository that contributes no object to the search contributes no relatives either.

**What remains.** If the earlier fork still has objects of its own, the purge searches for both sets in both groups of relatives. Separate sets need a root for each object in the record of an unfinished purge; that was not tried.
Purging the earlier fork first, with `--deletion`, avoids it.

**Test.** `TestPurgeIgnoresTheSourceOfAnEarlierForkOfItsName`. `TestPurgeIgnoresTheSourceOfAnEarlierForkThatHasObjectsOfItsOwn` is expected to fail.

**Cost.** None.
