# A corrected clock jumped by a second, and a stalled push was refused

- **Found by:** a regression script that failed in 7 of 12 runs under load. Release 0.4.0 passed 12 of 12.
- **Symptom:** On hosts whose clocks were over 30 s off, a push of a new commit that waited 2.5 s for the store got "could undo a change" if its name had been deleted and created again 0.4 s before it arrived.
- **Cause:** Such a host took its time from the last `Date` header alone, which has whole seconds. Two hosts thus differed by up to 1 s, and the deletion's timestamp followed the arrival's by 0.3 s.
  Only since 0.4.0 does that timestamp order a slot that the store's clock cannot.
- **Wrong guess:** That the first head came over 16 R after the upload.
- **Fix:** The clock keeps the fraction of a second that earlier headers have shown. The script then passed 24 of 24 runs.
- **What remains:** A host with few samples, or a deleting host whose own clock is ahead, still causes [that refusal](stall-check-refuses-valid-writes.md).
- **Test:** `TestCorrectedClockKeepsTheFractionOfASecondAndFollowsAStep`.
- **Cost:** After a backward step of the store's clock, a corrected clock can be ahead by up to 1 s until further samples lower it.
