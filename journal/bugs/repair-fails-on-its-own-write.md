# `repair` failed on the slot that it had just written

**Found by.** CI, as a random failure of `TestRepairRebuildsALostSlot`.

**How it showed.** It exited with 1 and HTTP 412.

**Cause.** The store's client hedges a slow write. The second copy found the first, and `repair` took that for another writer's slot.

**Fix.** It reads the slot, and continues if the bytes are its own.

**Test.** `TestRepairRecognizesItsOwnSlot`.
