# A purge named the source of an earlier fork of its name as a holder

**Found by** an independent model test of the purge.

**Symptom.** A name had once held a fork. `purge --all-unreachable` of its next, unrelated repository named that fork's source as the holder of an empty file, and never exited with 0.

**Cause.** The purge searches for all its objects in the relatives of every repository that the name has had.

**Fix.** The purge remembers which repository each object came from, and reports only the relatives of that one. A first version only omitted the repositories without any object.

**Repetitions.** The record of an unfinished purge did not state where its objects came from, so a repetition named another fork of that source with an equal object.
The record now has those origins. Release 0.4.0 drops them, and an object without a known origin applies to all relatives, as before.

**Rejected.** Deriving the origins again would miss a holder of an object that both repositories had, once the deleted one has left no trace.

**Test.** `TestPurgeIgnoresTheSourceOfAnEarlierForkOfItsName`, `TestPurgeSearchesTheRelativesOfAnEarlierForkOnlyForItsObjects`, `TestRepeatedPurgeIgnoresAnotherForkOfTheSourceOfAnEarlierFork`,
`TestRepeatedPurgeNamesAHolderOfAnObjectThatBothRepositoriesOfItsNameHad`.

**Cost.** A second copy of the object IDs in memory and in the record, if the name has had several repositories.
