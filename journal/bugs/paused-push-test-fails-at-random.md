# A test of a paused push failed at random

**Found by.** A developer (a model), on a loaded machine.

**How it showed.** In `TestPusherStoppedAtEachStepSucceedsWithZeroGrace`, the paused push's upload existed after a purge.

**Cause.** The test was wrong. The instance had hedged the upload just before its pause, and the proxy delivered that copy 150 ms later, after the
purge had fenced and deleted the first. The file's modification time showed it.

**Fix.** The test waits until the proxy has no request left. Its assertions are unchanged.

**Test.** 48 concurrent copies of it on 4 cores showed the failure.
