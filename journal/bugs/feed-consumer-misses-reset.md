# A consumer of the feed missed the reset of a repair (partly open)

- **Found by:** an independent model test of upgrades and repairs.
- **Symptom:** The store lost slots 4, 6 and 7 of 7. The reset took slot 6, so a consumer at 7 got neither it nor the next push.
- **Cause:** A position is only a number, and the repair took the head from the remaining slots.
- **Fix:** Each lost slot has decided an upload. So the repair first appends one empty slot per undecided upload, and at least up to the newest slot that an
  upload names.
- **Rejected:** A hash in each position. Clients pass plain slot numbers, and release 0.4.0 would refuse the new form during an upgrade.
- **Still open:** If only the newest slots are lost, the log has no gap, and the next push takes their number before anybody can know.
  `TestConsumerOfTheFeedGetsThePushThatReplacesALostNewestSlot` is expected to fail.
- **Test:** `TestResetFollowsEveryPositionOfTheLostHistory`.
- **Cost:** One listing of the uploads, and one PUT per empty slot.
