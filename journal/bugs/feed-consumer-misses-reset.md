# A consumer of the feed missed the reset of a repair (partly open)

- **Found by:** an independent model test of upgrades and repairs.
- **Symptom:** The store lost slots 4, 6 and 7 of 7. The reset took slot 6, so a consumer at 7 got neither it nor the next push.
- **Cause:** A position is only a number, and the repair took the head from the remaining slots.
- **Fix:** Each lost slot has decided an upload. So the repair first appends one empty slot per undecided upload, and at least up to the newest slot that an
  upload names.
- **Rejected:** A hash in each position. Clients pass plain slot numbers, and release 0.4.0 would refuse the new form during an upgrade.
- **Still open:** If only the newest slots are lost, the log has no gap, and the next push takes their number before anybody can know.
  `TestConsumerOfTheFeedGetsThePushThatReplacesALostNewestSlot` is expected to fail.
- **Why that cannot be fixed:** The manual lets a consumer continue from a slot number, such as that of `GET R/refs`. Take one consumer that read slot 3 before the loss, and one that read the new slot 3.
  Both send `after=3` to the same bucket. The first needs a `reset`, and the second must get none, since the feed is the same for all. Nor can the writer of the new slot 3 add a `reset` for everyone:
  if the store has lost the slot with its upload, the bucket equals one in which that push never happened.
- **Test:** `TestResetFollowsEveryPositionOfTheLostHistory`.
- **Cost:** One listing of the uploads, and one PUT per empty slot.
