# A creation during an erasure got `already_exists` (open)

**Found by** an independent model test of erasures.

**Symptom.** A creation that overlaps `namespace erase-logs` gets 409 `already_exists`, although the name has no repository. A repeated creation succeeds.

**Cause.** An erasure sets the slot of the name's last creation to its own, and the precondition reports that as another repository.

**Fix.** None was tried. Stored slots must keep that verdict, so the caller has to repeat the creation instead.

**Test.** `TestCreationDuringAnErasureSucceeds` is expected to fail.

**Cost.** None.
