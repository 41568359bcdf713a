# A restore used the deletion of another repository

**Found by** the tester of known issues (a model).

**Symptom.** Two repositories held one name, and the first was restored and deleted again. `repo restore --slot` of the first then
failed, or took the second's packs and made it unrestorable.

**Cause.** `findDeletion` took the first remaining pin after the slot, and a restore or an expiry removes a pin.

**Fix.** For a slot before `FirstSlot`, it finds the repository of that slot with `LoadIncarnations`, and takes the pin of that
repository's latest deletion.

**Test.** `TestRestoreToASlotUsesTheDeletionOfThatRepository`, which also covers an expired first repository.

**Cost.** Restoring a former repository of a name reads the whole log, not only the slots up to the requested one.
