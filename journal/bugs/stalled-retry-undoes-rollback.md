# A stalled retry undid the rollback of its first copy

**Found by** a tester of changes (a model).

**Symptom.** A push, merge or change of settings was applied, and its unkeyed retry reached an instance without replies from the store. It was rolled back 4 s later.
The retry then applied again.

**Cause.** [Ordering by the store's clock](stall-check-refuses-valid-writes.md) compared the other copy with the arrival, and so assumed that the stalled copy was the first.
The check also never covered a first copy that the instance knew at the arrival.

**Fix.** It compares the rollback with the arrival. If the instance knew the first copy, it refuses only where the store's clock proves that the rollback is later.

**Test.** `TestStalledRetryFailsOnlyForARollbackAfterItsArrival`.

**Cost.** At most one more read and listing, where a stalled call meets a possible repetition.
