# A corrupt pack of another tenant's fork failed `namespace purge`

**Found by** an independent model test of changes.

**Symptom.** A transferred repository had one Git LFS object that its refs reached. A corrupt pack in a fork or template of another tenant then made the purge exit with 1.

**Cause.** The search for discarded Git LFS objects kept the unused spellings of each pointer, and so searched every relative for them.

**Fix.** Once one pointer of an object is reached, its others are dropped.

**Test.** `TestReachedLargeObjectOfATransferredRepositoryNeedsNoSearchOfItsForks`. Without the fix, the purge reports the damaged pack.

**Cost.** None.
