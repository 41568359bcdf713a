# A write that waited at a paused instance overwrote a later change

**Found by** an independent model test that recorded clients under faults.

**Symptom.** A write waited 10 s at a paused instance. It then replaced a required check, or deleted a ref, that had changed 4 s after its arrival.

**Cause.** The end of the pause was the upper bound of the arrival. Every slot of a pause was thus too close to tell, and such a slot refuses only a repetition.

**Fix.** The upper bound is the start of a new connection, or the last input that the kernel received on a reused one. That input may belong to another HTTP/2 stream, to the rest of a large body, or to a push after its probe.
Then the start of the pause or of the connection counts instead. Within the second or two that the store's clock cannot resolve, the timestamp of the slot's writer decides, also for an instance that was only cut off.

**Test.** `TestWriteThatWaitedDoesNotOverwriteALaterChange`, `TestWriteThatWasSentAfterAChangeDuringThePauseApplies`, `TestWaitingRequestWasSentAtItsLastInputIfThatIsItsOwn`.

**Rejected.** Refusing every change of unproven order. A client that deletes a name, creates it again and then pushes would be refused on any reused connection.

**Cost.** One GET for each changed dependency of a late write. If the time of the input is unknown, a valid write is refused, and can be repeated, when its ref, setting or name changed during the pause.
A writer whose clock is ahead can cause the same for a change in the 2 s before the arrival. A push of a new commit is affected only by a change of the name.
