# The check against stalled calls refused valid writes (partly open)

**Found by** testers of changes (models) and the checker of recorded requests. No release refused this much.

**Symptom.** After a first read of over 2 s, a write failed if an equal one had been undone in the last 2 minutes, or if another user had changed its ref.
Git printed only "the server could not complete the push".

**Cause.** [The check](partitioned-body-reverts-rollback.md) had only the writers' timestamps, which may be a minute off, to order a slot before the arrival.

**Fix.** Before it refuses, it lists the slot's modification time. That and the `Date` header come from one clock, so the skew of instances cancels out. A slot counts as
earlier only if that clock and its timestamp both say so by 3 s. Another user's change is treated like one's own, and either fails the push if the store's clock
places it after the arrival. The message names the cause.

The third client tester (a model) got the refusal on a healthy store, after 2 s in the admission queue. A queued call now reads the head while it waits, like one with a slow body.

**Test.** `TestLateOperationIsOrderedAfterARollbackOnlyIfAllClocksAgree`, the cases "another actor" of `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`,
`TestQueuedOperationFailsOnlyForARollbackDuringItsWait` and `TestRefusalOfAStalledPushNamesItsCause`.

**What failed.** The first version took the system clock for the store's until it had seen a `Date` header, and also let the clocks move the observed slot of an uploaded push.
Seed 1256 of the simulation undid a rollback with that, and seed 143 accepted a push after a rename, in most runs under the race detector. Both are withdrawn.

**Narrowed later.**

| Was refused | Is now refused | Test |
|---|---|---|
| After a change up to about 5 s before the arrival | Up to about 2 s, or 3 s if the store caches its `Date`. The margin is 1 s, for the whole seconds of modification times. | the case "recent rollback" |
| After a change since the start of a pause | Since the kernel established the connection (`TCP_INFO`), if that was at least 2 s before the end of the pause | `TestWaitingRequestDatesFromItsConnectionUnlessItFollowsAProbe` |
| A merge after any rewind of its branch | If the removed commits share a commit with a source, change one of its changed paths, conflict with it, or have the merge's message. Also above 16 rewinds, 1,000 removed commits or 64 sources. | `TestDelayedMergeFailsOnlyIfARewindRemovedItsSource` |
| A `restore-ref` after any change of its ref | If the ref returned to the value and left it again, or a clock places a change after the arrival. In a pause, the change that replaced the value does not count. | `TestDelayedRefRestorationAppliesAfterEarlierChanges` |
| A push of several refs, after a rollback of one that gets a new commit | Only for a ref whose commit the repository has | `TestPushAtAPausedInstanceFailsOnlyForTheRefWithAStoredCommit` |

**What remains.** A write that brings back what was undone in that time. Take two runs in which a change is applied, and undone at time *t*, while the instance gets no reply from the store.
In one, a copy of the change arrives at *t* - 0.1 s and must not apply. In the other, a deliberate repetition arrives at *t* + 0.1 s, and the rollback's writer has a clock that is 0.2 s ahead of the first run's.
Within one second of the store's clock, the instance gets the same request, slots and modification times, so it must refuse both or undo a rollback. Nothing in the argument depends on the kind of write,
or on whether a push of a stored commit repeats the same new value. In a pause, a connection that already exists tells only the time of its last segment, not when the request began.

In the checker's record, the rollback preceded the push by 70 ms. The answer is no `ng`, which would claim a conflict that may not exist. The expected failures are the case "earlier equal push",
`TestDelayedDeliberateMergeOfARolledBackSourceIsApplied`, `TestDelayedDeliberateRefRestorationIsApplied` and `TestDeliberateSecondDeletionAtAPausedInstanceIsApplied`.

**Cost.** One read and one listing, only where a stalled call met such a change; for a merge, also a trial merge per source and rewind. One sync for a queued call.

**Narrowed for reused connections.** Such a request could have arrived at any time since the start of the pause, so a repetition of anything that was undone during it was refused. If the kernel has received only one
segment since the previous request began, the time of that segment is now both bounds, as the start of a new connection is. `TestRequestInOneSegmentDidNotArriveBeforeIt` covers it, and it costs one `getsockopt` per request.
Counting a slot as earlier by its writer's timestamp would narrow the last 2 s too, but lets a slow clock undo a rollback, which the case "short stall, writer behind" forbids.
