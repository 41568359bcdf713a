# Commit IDs outlasted an erasure in the records of a purge

**Found by** an independent model test of backups.

**Symptom.** After `purge --object`, `namespace purge` and `erase-logs`, a key under `purges/` still had commit IDs, and every backup copied it.

**Cause.** The erasure did not list `purges/`.

**Fix.** It deletes those records with the other copies of slots.

**Test.** `TestErasureRemovesTheCommitIDsOfPurgeRecords`.

**Cost.** One listing per name.
