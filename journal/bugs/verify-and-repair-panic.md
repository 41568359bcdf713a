# `verify` and `repair` panicked after an overwritten slot

**Found by.** The third operator tester (a model).

**How it showed.** The store replaced a slot that had created two branches, which the next slot deleted. Both commands ended with `makeslice: cap out of range`.

**Cause.** The replay counted the deletion of each absent ref, and the next checkpoint used the negative count as a capacity.

**Fix.** The count stops at zero, for every reader of a log. `verify` then names the slot that follows the replaced one.

**Test.** `TestOverwriteOfAnySlotIsReported` removes the operations of each slot in turn.
