# A restore to an earlier slot dropped Git LFS objects

**Found by** the collect tester (a model).

**Symptom.** After the restore, a clone pushed its later commits back. git-lfs uploaded nothing, and every checkout failed with
404.

**Cause.** The restore took the packs from the deletion, but the Git LFS objects from the earlier slot.

**Fix.** It registers the objects of both states.

**Test.** `TestRestoreToASlotKeepsLaterLargeObjects`.

**Cost.** A restore to a slot also loads the state before the deletion, in about 3 round trips.
