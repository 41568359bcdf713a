# A slow upload at a paused instance reached the next repository of its name

**Found by** an independent model test of [the previous fix](paused-write-overwrites-later-change.md).

**Symptom.** A body took 8 s to arrive at a paused instance. The name was reused 4 s after its header, and the write was applied to the new repository.

**Cause.** The first fix dated a request by the last input on its connection, which is the end of its body.

**Fix.** The first request of a connection is dated by that connection's start. On a reused connection, the last input counts only for a body of up to 32 KiB.

**Test.** `TestWaitingRequestWasSentAtItsLastInputIfThatIsItsOwn`.

**Cost.** A write with a large body on a reused connection dates from the start of the pause, so any change of its name, setting or restored ref during the pause refuses it.

**What remains.** A body of up to 32 KiB that takes seconds on a reused connection is dated by its end, like any [write that waits in the network](abandoned-push-reverts-rollback.md). It undoes no rollback of its own copy,
because its earliest arrival is still the start of the pause, but it can reach the next repository of its name. `TestSlowSmallBodyOnAReusedConnectionDatesFromItsHeader` is expected to fail.

**Tried.** Receive timestamps (`SO_TIMESTAMPNS`), in a program of its own on Linux. A header and a body were sent 1.5 s apart, and read afterwards. Even the first byte had the time of the body, because the kernel
merges queued segments. `TCP_INFO` has only the number of segments and the time of the last. So a header before a change and a body after it look exactly like both after it, which is how clients that write them
separately send a valid request. Any rule refuses the second or applies the first.

**Failed attempt.** Trusting the last input only for a request of one segment, and dating every other from the start of the pause. On real processes, with a pause of 11 s, the slow write then got 503 instead of 201 in 3 of 3 runs.
So did an ordinary call of Python's `http.client`, which writes header and body separately, although it was sent 4 s after the name had been used again. That refuses valid writes of a common client at every such pause, so it was reverted.
