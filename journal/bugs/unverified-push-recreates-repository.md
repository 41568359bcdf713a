# A push with an observed slot created a deleted repository again

**Found by** an independent model test of the commit path.

**Symptom.** A push got the verdict `unverified`, and a later operation of the same slot deleted the repository. The push was repeated and accepted, and the deleted repository could no longer be restored through the API.

**Cause.** After a search of the slots for changes of its refs, the write raised its observed slot to that of the verdict. That also hid the rest of the slot from every other precondition:
a deletion, a creation, a change of the settings, and a decided merge request.

**Fix.** All preconditions are evaluated on the state after the slot, before the observed slot rises.

**Test.** `TestUnverifiedWriteIsRejectedForALaterOperationOfItsSlot`.

**Cost.** No further request, unless the refs of the push are not loaded.
