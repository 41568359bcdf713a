# An erasure left the actor of a fork in its source's log

**Found by** an independent model test of off-boarding. The first fix stopped recording that actor, and reported the pins of earlier releases with exit code 4.

**Symptom.** A tenant had forked another namespace's template under a release up to 0.4.0. Its erasure could only be completed by erasing the template too.

**Cause.** The pin is in a live log, and the next slot holds the hash of its slot.

**Fix.** `namespace erase-logs` appends one reset to each such source, with an equal slot without the actor as the substitute. It then deletes the pin's announcement and the tail,
and overwrites the stored slot with a placeholder. That is the state that `repair` leaves, so release 0.4.0 reads it. A repetition completes any of those steps.

**Limit.** If an earlier `repair` has rebuilt the pin's slot, that reset has the actor too. The command still reports such a source.

**Test.** `TestErasureRemovesTheActorFromThePinOfAnEarlierRelease` and `TestRemovalOfPinActorsCanBeRepeatedAfterACrash`. One run each with forks by the real releases 0.1.0 to 0.4.0, beside 4 pushers
(for 0.4.0 also through an instance of it), left no actor, failed no push, and passed `verify` and an incremental backup.

**Cost.** The source's consumers get one `reset` event, its pushes in flight are uploaded again, and its later resets repeat each substitute. The command lists all slots of the source.
A backup or copy that is reading that log at that moment may report it as damaged once.
