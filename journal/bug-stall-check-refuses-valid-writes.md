# The check against stalled calls refused valid writes (partly open)

**Found by** testers of changes (models) and the checker of recorded requests. No release refused this much.

**Symptom.** After a first read of over 2 s, a write failed if an equal one had been undone in the last 2 minutes, or if another user had changed its ref.
Git printed only "the server could not complete the push".

**Cause.** [The check](bug-partitioned-body-reverts-rollback.md) had only the writers' timestamps, which may be a minute off, to order a slot before the arrival.

**Fix.** Before it refuses, it lists the slot's modification time. That and the `Date` header come from one clock, so the skew of instances cancels out. A slot counts as
earlier only if that clock and its timestamp both say so by 3 s. Another user's change is treated like one's own, and either fails the push if the store's clock
places it after the arrival. The message names the cause.

The third client tester (a model) got the refusal on a healthy store, after 2 s in the admission queue. A queued call now reads the head while it waits, like one with a slow body.

**Test.** `TestLateOperationIsOrderedAfterARollbackOnlyIfAllClocksAgree`, the cases "another actor" of `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`,
`TestQueuedOperationFailsOnlyForARollbackDuringItsWait` and `TestRefusalOfAStalledPushNamesItsCause`.

**What failed.** The first version took the system clock for the store's until it had seen a `Date` header, and also let the clocks move the observed slot of an uploaded push.
Seed 1256 of the simulation undid a rollback with that, and seed 143 accepted a push after a rename, in most runs under the race detector. Both are withdrawn.

**What remains.** A change from about 5 s before the arrival, plus the skew of a writer that is ahead: [no clock orders that](bug-own-branch-fails-after-stall.md).
In the checker's record, the rollback preceded the push by 70 ms. The answer is no `ng`, which would claim a conflict that may not exist.

**Cost.** One read and one listing, only where a stalled call met such a change. One sync for a queued call.
