# Collection kept asking for `recover` on a versioned MinIO bucket

**Found by** an independent model test of the operator's tools.

**Symptom.** After `recover` had deleted a Git LFS object without a creation, `gc` and `purge` of that name still failed.

**Cause.** MinIO lists a directory that holds only delete markers, and collection took the directory for evidence.

**Fix.** It fails only if the prefix has a key.

**Test.** `TestEmptyLFSPrefixNeedsNoRecovery`.

**Cost.** One listing per collection of such a name.
