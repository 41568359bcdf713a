# Timestamps let a stalled push revert a rollback

**Found by.** The fifth tester of changes (a model).

**Symptom.** With the store's clock more than 30 s off, a push that had stalled for 3.5 s applied after its repetition and rollback.

**Cause.** The [attempt to recognize a client's own earlier pushes](own-branch-fails-after-stall.md) compared two instances' clocks. Both then
follow the store's `Date`, which has whole seconds.

**Fix.** The attempt is undone, since a lost rollback is worse than a clean failure.

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`, "later changes, within the skew".

**Rejected or wrong.** We had assumed that only unsynchronized machines could disagree by a second.
