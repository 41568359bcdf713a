# The second pass of `namespace purge` mistook new names

**Found by** an independent review of off-boarding, as a lead from reading. It was reproduced only in Go tests: one run of the real programs with 230 first pushes missed the race.

**Symptom.** A first push to a new name committed just as the wait of the purge ended. The command exited with 4 and advised a repetition, which would delete that repository, although the name was not reused.
And it exited with 0 but left a delayed upload, if the log of that new name had gained a rejection.

**Cause.** After the wait, the purge added only the names without a log, and treated those like the names that it had purged.

**Fix.** It adds every new name, as one that it has observed before its first slot. A repository of such a name stays unchanged, and is no remainder.

**Wrong guess.** The pass might reject that push, or delete its pack. In a test that commits it after each request of the pass, it was always accepted and intact.

**Test.** `TestFirstPushDuringTheSecondPassIsAcceptedAndIsNoRemainder`, `TestSecondPassRemovesADelayedUploadOfANameWhoseLogHasOnlyRejections`. `TestSecondPassLeavesTheRepositoriesOfNewNamesUnchanged` also passes without the fix.

**Cost.** Up to two reads of the state of each name that was created during the wait.
