# `Packlog-Slot` was older than the refs of its response

**Found by** an independent model test that recorded clients under faults.

**Symptom.** Above 16,384 refs, a write with the value and the slot of one response got a final 409 `stale`.

**Cause.** The header was set from the loaded state. If a checkpoint had replaced its ref table, the refs came from a newer one.

**Fix.** The two routes of refs report the slot that they read. Revisions are resolved at the loaded slot, so the other routes were right.

**Test.** `TestSlotHeaderCoversRefsFromAReplacedTable`.

**Cost.** None.
