# The receipt of a lost slot suppressed the webhook of a later one

- **Found by:** an independent model test of upgrades and repairs.
- **Symptom:** The store lost the newest slot and kept its receipt. No sweep posted the next push, which had the same number.
- **Cause:** A receipt names only numbers, and only `repair` of a gap deleted those past the head.
- **Fix:** A sweep lists the last slot of each receipt, and drops the part whose slots are absent or were stored after the receipt. A slot whose own timestamp
  is much older, as in a copied bucket, or that an erasure replaced, stays covered. An error there only repeats a message.
- **Rejected:** A hash of the slot in each receipt, which takes two reads per receipt. Truncating at the head alone misses a number that is reused before the
  next sweep.
- **Test:** `TestReceiptOfALostSlotCoversNoLaterSlotWithItsNumber`, `TestCopyOfOldSlotsRepeatsNoMessage`, `TestErasedSlotsHaveOneMessage`.
- **Cost:** One listing per visit and 1,000 new slots.
