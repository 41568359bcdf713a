# Open: the only writer of a branch fails after a stall, above 16,384 refs

**Found by.** The core tester (a model).

**Symptom.** A client creates a branch, and its deletion through another instance fails cleanly after an outage of 2 s.

**Cause.** With the ref's block unloaded, the push is uploaded on a cached state, whose slot precedes the creation.

**Fix.** None. The attempt for [the same failure with few refs](bug-own-branch-fails-after-stall.md) covered it, and was undone. Waiting for the block
before the upload would reduce this case to that one, and was not tried.

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival` shows the shared cause, with few refs.
