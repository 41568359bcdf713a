# An erasure left the actor of a fork in its source's log

**Found by** an independent model test of off-boarding. The first fix stopped recording that actor, and reported the pins of earlier releases with exit code 4.

**Symptom.** A tenant had forked another namespace's template under a release up to 0.4.0. Its erasure could only be completed by erasing the template too.

**Cause.** The pin is in a live log, and the next slot holds the hash of its slot.

**Fix.** `namespace erase-logs` appends one reset to each such source, with an equal slot without the actor as the substitute. It then deletes the pin's announcement and the tail,
and overwrites the stored slot with that substitute. That is the state that `repair` leaves of an overwritten slot, so release 0.4.0 reads it. A repetition completes any of those steps.

**Regression.** The first version overwrote the slot with a placeholder. An independent model test showed that a running rclone copy could get it without the reset, and `recover` then discarded every later push.
The replacement now states the hash of the original, so the log is whole without the reset too: `TestCopyWithAReplacedPinButWithoutItsResetLosesNothing`. That does not hold for release 0.4.0, or before a slot of format 1.

Another test showed that the reset deleted the checkpoints that hid an old damaged slot, so a deleted source could not be restored any more.
The command now reads every slot first, and reports a damaged source without changing it: `TestErasureKeepsADeletedSourceWithAnOldDamagedSlotRestorable`.

**Limit.** If an earlier `repair` has rebuilt the pin's slot, that reset has the actor too. The command still reports such a source.

**Test.** `TestErasureRemovesTheActorFromThePinOfAnEarlierRelease` and `TestRemovalOfPinActorsCanBeRepeatedAfterACrash`. One run each with forks by the real releases 0.1.0 to 0.4.0, beside 4 pushers
(for 0.4.0 also through an instance of it), left no actor, failed no push, and passed `verify` and an incremental backup.

**Cost.** The source's consumers get one `reset` event, its pushes in flight are uploaded again, and its later resets repeat each substitute. The command lists and reads all slots of the source.
