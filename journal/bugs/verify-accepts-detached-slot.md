# `verify` accepted a log that instances refused

**Found by** the ninth tester of changes (a model), after [slots began to name their predecessor](lost-slots-under-busy-instance.md).

**Cause.** Only instances compared the digest. They also refused a restored log that 0.2.0 had continued after a detached slot, with acknowledged pushes.

**Fix.** `verify` compares it. Instances apply a detached slot if a release without digests has built on it.

That fix had three faults, which testers (models) reported as leads. `verify` rejected such a log for ever; it now reports the slot only beside another problem of the log.
A slot that `repair` had rebuilt counted as one of 0.2.0, although it has no writer. And `verify` called a checkpoint of the lost history safe to delete.
`TestRepairedSlotDoesNotCountAsOneOfAnEarlierRelease` and `verify/predecessor_test.go` show them.

**Test.** `TestReplacedSlotBelowACheckpointIsReported`, `TestLogThatAnEarlierReleaseContinuedAfterADetachedSlotIsServed`.
