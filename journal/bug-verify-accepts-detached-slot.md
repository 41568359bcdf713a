# `verify` accepted a log that instances refused

**Found by** the ninth tester of changes (a model), after [slots began to name their predecessor](bug-lost-slots-under-busy-instance.md).

**Cause.** Only instances compared the digest. They also refused a restored log that 0.2.0 had continued after a detached slot, with acknowledged pushes.

**Fix.** `verify` compares it. Instances apply a detached slot if a release without digests has built on it.

**Test.** `TestReplacedSlotBelowACheckpointIsReported`, `TestLogThatAnEarlierReleaseContinuedAfterADetachedSlotIsServed`.
