# The only writer of a branch failed after a stall, above 16,384 refs

**Found by.** The core tester (a model).

**Symptom.** A client created a branch, and its deletion through another instance failed after an outage of 2 s.

**Cause.** With the ref's block unloaded, the push is uploaded on a cached state, whose slot precedes the creation.

**Fix.** That of [the same failure with few refs](bug-own-branch-fails-after-stall.md).

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`.
