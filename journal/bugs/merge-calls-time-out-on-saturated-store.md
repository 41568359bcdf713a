# Merge calls to one branch timed out on a saturated store

**Found by** [the mixed workload](../mixed-workload.md#merges) on separate machines: 186 of 301 calls got 504.

**Cause.** A call takes over from the older ones after a fixed 1.5 to 6 s. Once an attempt takes longer, every call builds the whole batch, and each one slows the others.

**Fix.** A call that has been building for 2 s already reserves the branch, which shows in the log that it runs. While an older request holds such a reservation, a call postpones its takeover by up to 5 s.

Timeouts in the model, with four calls a second and a limit of 15 s; the attempts share the store equally:

| Duration of one attempt alone | Calls | Before | After |
|---:|---:|---:|---:|
| 2 s | 120 | 119 | 0 |
| 3 s | 120 | 119 | 0 |
| 4 s | 40 | 40 | 0 |
| 4 s | 120 | 120 | 69 |
| 5 s | 120 | 120 | 119 |

**Remainder.** The second call started before the first one's reservation, and an attempt that had lost ran to its end. [An election of the builder](../merge-builders.md) replaced this fix.

**Failed attempt** at that remainder. Postponing by up to 10 s changed no figure.

**Cost.** If a call's instance stalls or dies more than 2 s into its attempt, the next call merges up to 5 s later. The fix was not measured on separate machines.

**Test.** `TestEachBatchHasOneBuilderOnASaturatedStore`, `TestCallsToOneBranchFinishOnASaturatedStoreWithLongerAttempts` and `TestCallsRecoverFromAStallThatExceedsTheirTimeout`.
