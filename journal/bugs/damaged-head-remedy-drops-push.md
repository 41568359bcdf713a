# The remedy for a damaged slot dropped its push if that slot was the newest

**Found by.** the third operator tester (a model).

**How it showed.** The manual said to delete a damaged slot before `repair`. For the newest slot, `repair` then printed "no gap", and collection
deleted the acknowledged push.

**Cause.** The damaged key was the only evidence of the head, and `repair` handled only absent keys.

**Fix.** `repair` reads every slot, treats a damaged one as missing, and overwrites it after reading it again. The manual prescribes no deletion.

**Test.** `TestRepairRebuildsDamagedSlots`, `TestRepairKeepsADamagedSlotThatWasRestoredMeanwhile`.

**Notes.** The tester's script deletes the key, and so still fails. It passes without that step.
