# A keyed copy was acknowledged in a detached or overwritten slot

**Found by** a model that read the code. The tests below reproduced it; no script does.

**Cause.** `replayRequest` returned the first copy's verdict without the checks that precede the first copy's answer.

**Fix.** It waits for the check that no applied slot is detached and, on a store that may overwrite slots, reads the slot back.

**Test.** `TestKeyedCopyIsNotAcknowledgedInADetachedSlot`, `TestKeyedCopyReadsItsSlotBack`.

**Cost.** A replayed answer takes up to 1 more round trip, and 3 further ones on MinIO and a separate versitygw.
