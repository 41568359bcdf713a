# The only writer of a branch failed after a stall, above 16,384 refs

**Found by.** The core tester (a model).

**Symptom.** A client created a branch, and its deletion through another instance failed cleanly after an outage of 2 s.

**Cause.** With the ref's block unloaded, the push is uploaded on a cached state, whose slot precedes the creation.

**Fix.** The ref has never left the old value of the push, so [the push observes the creation](own-branch-fails-after-stall.md).

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival` shows the shared cause, with few refs.
