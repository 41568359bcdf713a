# `repair` reordered a Git LFS removal, and applied a superseded merge

**Found by** a model-labelled review, which added the operations of format version 4 to the seeded test of `repair`. No release has these faults.

**Symptom.** In 8 of 10,000 logs with digests, and 9 of 10,000 without, the repaired log differed from the original, in every inspected case by its Git LFS objects or their keys, and `repair` reported no ambiguity. An object could stay registered under a key that the purge deletes.
Without digests, it could also apply a merge that a `supersede_merges` had rejected because its source was withdrawn.

**Cause.** `repair` assumes that the same accepted operations give the same result in any order, except for a deletion. The steps of a [removal](../lfs-removal.md) break that: a retirement is accepted
also before its condemnation, and the last of two condemnations replaces the marks of the first. The comparison with a checkpoint also ignored the keys of the objects.
Separately, `canReject` did not know that `supersede_merges`, or a merge that changes no ref, rejects a concurrent merge.

**Fix.** A retirement is validated at the slot of its condemnation, and the key of an object names the slot of its floor. Each is now a proof that the search must satisfy, unless the upload that it needs is lost.
Two different condemnations that may share a slot are ambiguous without a later checkpoint, and so is such a merge. The ambiguous logs with digests rose from 5 to 48 of 10,000, in a workload with many concurrent purges.

**Tests.** `TestRepairOfRandomVersion4LogsAgreesWithTheOriginalSlots`, `TestRepairOrdersTheStepsOfLFSRemovals` and `TestMergeThatMayHaveBeenSupersededIsAmbiguous`.
