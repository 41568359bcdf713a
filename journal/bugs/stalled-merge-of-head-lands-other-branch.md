# A stalled merge of `HEAD` landed another branch after a push had deleted the default branch

**Found by** a model's reading of [the fix for a stated slot](merge-of-head-lands-other-branch.md).

**Symptom.** A merge of the source `HEAD` without a stated slot arrived at an instance that then stalled. A push deleted the implicit default branch `dev` meanwhile. The call merged `main`, and got 200.

**Cause.** That fix compared the default branch with that of the observed slot. A stalled call observes its first head, which already has the deletion. The search also ended at the last change of the settings or of the new default branch, before that slot.

**Fix.** For a source `HEAD`, the search covers every slot of the stall. One that deletes a branch counts against the default branch of the state before it, so a deletion before the arrival refuses nothing.

**Wrong guesses.** That `main` could be deleted next: the log refuses that. That a fork escaped the fix: the test's fork had not inherited the default branch.

**Test.** `TestStalledMergeOfHEADFailsOnlyIfTheImplicitDefaultBranchWasDeletedAfterItsArrival`, for stalls of 1.5 s and 8 s, and for a source in a fork.

**Cost.** A stalled merge of `HEAD` reads the slots of its stall, and loads one earlier state for each that deletes a branch. A prompt call sends no further request.
