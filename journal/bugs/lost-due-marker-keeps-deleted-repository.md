# Sweeps never found a paused deletion

**Found by** the tester of known issues (a model).

**Symptom.** An instance was paused for 4 hours before the slot of a deletion, and then failed to write the due marker. The
content stayed for ever.

**Cause.** Collection deleted the undecided announcement, but its author could still commit it. The same held for a ref deletion,
which has no pack that a fence could reject.

**Fix.** Before it deletes an undecided announcement, collection writes empty fences until the announcement's window has closed. A
resumed author must then announce again. This needs no clock, and also binds the instances of earlier releases.

**Test.** `TestSweepsFindAnOperationWhoseAuthorWasPausedBeforeItsSlot`.

**What failed.** Closing every window made the simulation exceed its time limit, because the `backoff` and `group` strategies used
windows of 4,096 slots. They now start with 64 for an operation without a pack (`TestSweepsFindAPausedOperationOfTheGroupStrategy`). Longer windows stayed open at first.
They are now closed over several passes, unless the operation has a pack to fence (`TestAnnouncementWithALongWindowStaysUntilThatHasClosed`).

**Cost.** About 16 slots, once, after an instance crashes with an undecided operation that has no pack.
