# `repair` moves an update to an earlier slot (open)

**Found by** an independent model test that recorded clients during repairs.

**Symptom.** After adjacent slots were rebuilt, a deletion that had been acknowledged for slot N was in slot N-1. The documented undo, a restoration to slot N-1, got 404. The current refs were right.

**Cause.** `repair` accepts each upload in the first slot that can. The digest of the next stored slot proves the set of accepted uploads, not their slots.

**Fix.** None was tried. The stored evidence may not determine the slot, so a restoration to a slot inside a rebuilt run could fail with that reason instead.

**Test.** `TestRepairKeepsEachUpdateInItsAcknowledgedSlot` is expected to fail.
