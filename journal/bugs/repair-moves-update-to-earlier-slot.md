# After `repair`, a restoration used a guessed slot of an update

**Found by** an independent model test that recorded clients during repairs.

**Symptom.** After adjacent slots were rebuilt, a deletion that had been acknowledged for slot N was in slot N-1. The documented undo, a restoration to slot N-1, got 404.
For a forced update it got 200 and changed nothing. The current refs were right.

**Cause.** `repair` accepts each upload in the first slot that can. The digest of the next stored slot proves the set of accepted uploads, not their slots.

**Why the slot cannot be rebuilt.** Take two uploads with the base N-2, one in slot N-1 and one in slot N. Exchanging them changes no remaining key but the hash in slot N+1,
and that also covers the random writer IDs and the times of the lost slots, so no candidate can be tested against it. Accepting each upload in its last possible slot would instead break a restoration to slot N.

**Fix.** A rebuilt slot stores the possible slots of each push whose slot is unproven. A push that alone can have filled a slot is proven, which covers successive pushes.
A restoration to a slot inside such a range restores the ref if it is absent now and only one value is possible. Otherwise it gets 404 with the two slots whose values are certain.

**Test.** `TestRepairKeepsEachUpdateInItsAcknowledgedSlot`, `TestRestorationDoesNotGuessTheSlotOfARebuiltUpdate`, `TestRefIsRestoredToEachRebuiltSlotOfSuccessivePushes`.
The random logs require every original slot to be in its range; 20,000 passed.

**Cost.** About 25 bytes in the reset for each such push. A value between two updates of one ref with overlapping ranges is restored by its commit ID, not by slot.
An absent ref is restored also if it was already deleted at the stated slot. Repairs and instances of 0.4.0 have no ranges.
