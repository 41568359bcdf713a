# A purge named the source of an earlier fork of its name as a holder (partly open)

**Found by** an independent model test of the purge.

**Symptom.** A name had once held a fork. `purge --all-unreachable` of its next, unrelated repository named that fork's source as the holder of an empty file, and never exited with 0.

**Cause.** The purge searches for all its objects in the relatives of every repository that the name has had.

**Fix.** The purge remembers which repository each object came from, and reports only the relatives of that one. A first version only omitted the repositories without any object.

**What remains.** The record of an unfinished purge does not state where its objects came from, so a repetition applies them to all relatives, except those objects that the earlier fork's source reaches.
Another fork of that source with an equal object is then named. Storing the origins in the record was not tried.

**Test.** `TestPurgeIgnoresTheSourceOfAnEarlierForkOfItsName`, `TestPurgeSearchesTheRelativesOfAnEarlierForkOnlyForItsObjects`. `TestRepeatedPurgeIgnoresAnotherForkOfTheSourceOfAnEarlierFork` is expected to fail.

**Cost.** A second copy of the object IDs in memory, if the name has had several repositories.
