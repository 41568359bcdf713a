# A rejection by the free old name was replayed under the new name

**Found by** a tester of changes (a model).

**Symptom.** After a rename and the deletion of its redirect, a keyed push to the old name was rejected. With the right URL and the same key it got "ref does not exist".

**Cause.** The search through former names excluded the receipts of a later repository, but not those of the time in which the name held nothing.

**Fix.** A receipt counts only if no deletion of the redirect lies between the freeze and its slot.

**Test.** `TestRejectionByTheFreeOldNameIsNotInherited`.

**Rejected.** `State.DeletedSlot` is the slot of the redirect or of its deletion, and a reused name does not show which.

**Cost.** A copy with such a receipt reads the slots between the freeze and the receipt.
