# A slow upload at a paused instance reached the next repository of its name

**Found by** an independent model test of [the previous fix](paused-write-overwrites-later-change.md).

**Symptom.** A body took 8 s to arrive at a paused instance. The name was reused 4 s after its header, and the write was applied to the new repository.

**Cause.** The first fix dated a request by the last input on its connection, which is the end of its body.

**Fix.** The first request of a connection is dated by that connection's start. On a reused connection, the last input counts only for a body of up to 32 KiB.

**Test.** `TestWaitingRequestWasSentAtItsLastInputIfThatIsItsOwn`.

**What remains.** A body of up to 32 KiB that takes seconds on a reused connection is dated by its end, like any [write that waits in the network](abandoned-push-reverts-rollback.md).
