# A forward step of the store's clock ended every idempotency key (partly open)

**Found by** an independent model test of the core.

**Symptom.** The store's clock was 15 minutes behind, and was corrected. Seconds after their verdicts, copies of a keyed push, ref restoration, deletion and change of settings applied again.
They undid a rollback, discarded a commit, deleted the next repository of the name and removed a protection. Release 0.4.0 has it too.

**Cause.** The age of a verdict, and the end of each search for a copy, compared the store's current time with a timestamp from before the step.

**Fix.** An instance remembers the last 8 forward steps that its samples show against its monotonic clock. A timestamp that can precede such a step counts as old only if it also is with the step added.
An instance that starts later uses the slot's `LatestTime`, which a writer stores if its host was ahead of the store, unless that is in the future.
The state has no such time. So an instance also searches an idle log for a forgotten key, and dates a rename by the slot of its freeze.
Doing so only in its first 12 minutes was a wrong guess: one slot from a slow clock, of which the instance had no sample, then hid every forgotten key (`TestSlotOfASlowClockHidesNoDisplacedKey`).
A lost slot of such a log fails no write (`TestLostSlotOfAnIdleLogFailsNoKeyedWrite`).

**Rejected, by reading.** Dating the request by the earlier of the host's and the store's clock, or by the clock before the step: a host that is a day behind, or one wrong `Date` header, would make each search read a day of slots.

**Still open.** An instance that starts after the step. If the hosts were not ahead before it, the log and the store's replies equal those of a verdict that old, seen from a host whose clock is behind, and such a key must expire.
`TestKeyLastsOnAnInstanceThatStartsAfterTheStoreClockWentAhead` is expected to fail.
Such an instance can also miss a rejection from before two renames, whose copy then gets a verdict of its own, and a copy under a former name whose freeze it cannot read within 2 s.

**Test.** `TestKeyLastsTenMinutesAcrossAForwardStepOfTheStoreClock` and `TestCopyUnderAFormerNameIsFoundAfterACorrectionOfTheStoreClock` failed without the fix. The bounds are in `TestNewInstanceIgnoresTheLostLogOfAnOldRename` and `TestBriefErrorOfTheStoreClockDoesNotExtendTheSearchForACopy`.

**Cost.** One GET and round trip for an instance's first keyed push to a renamed repository, and for a keyed write to an idle one whose state may have forgotten keys. Counted, not timed. A key that a host wrote with a clock that is ahead can last longer by that error.
