# The copy of a rejected keyed push applied under the new name

**Found by** a developer (a model), as what [the search of former names](rename-forgets-idempotency-keys.md) left.

**Cause.** That search starts at the freeze, and for a new commit stops after 56 slots.

**Fix.** A name's state keeps the receipts of its last 64 rejections through a rename, which is as long as a rejection lasts. A keyed push now reads those of each former name.
It first commits a missing redirect, so that the frozen source cannot reject a later copy of an applied push. The verdict of a redirect does not count, nor that of
a later repository of the old name.

**Test.** `TestRejectionHoldsUnderEveryLaterName`, `TestFrozenSourceDoesNotRejectTheCopyOfAPushToItsTarget`, `TestRejectionByALaterRepositoryOfTheOldNameDoesNotCount`.

**Rejected.** Without the bound of 56, every instance behind HAProxy would read 11 minutes of a busy log after each rename. Caching the receipts misses a rejection that
was decided during the freeze, and recorded after the redirect.

**Cost.** For 11 minutes after a rename, one more round trip for each keyed push and former name. Concurrent pushes share that read.
