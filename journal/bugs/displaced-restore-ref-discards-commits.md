# The copy of a restore-ref discarded later commits

**Found by.** The known tester (a model).

**Symptom.** After 16 keyed commits to the ref and 64 to others, a copy restored the ref again.

**Cause.** The request reads its old value from the repository, so a forgotten copy is never stale.

**Fix.** [The search by request ID](displaced-key-applies-twice.md) runs before every keyed `restore-ref`.

**Test.** `TestDisplacedCopyIsNeitherAppliedNorRejected`, "restore-ref, busy ref".
