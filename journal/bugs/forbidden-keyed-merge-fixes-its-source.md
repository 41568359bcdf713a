# A keyed merge that got 403 made its retry merge an outdated commit

**Found by** an independent model test of the core.

**Symptom.** A keyed merge with `delete_sources` got 403, since its token could not delete the source. Its retry with a wider token merged the source's commit from the time of the 403, and kept the branch. For a token with only `--merge-ref`, the message named only the target.

**Cause.** Since [an earlier fix](applied-merge-is-reported-as-stale.md), the request was stored as the first copy before its deletions were authorized. Release 0.4.0 did not have this bug.

**Fix.** They are authorized before that too. A forbidden call stores nothing, so its retry gets a verdict of its own, as the manual says. If a first copy exists, its sources still decide. The message names the source.

**Rejected.** Storing the 403 as a refusal. The retry with a wider token, which release 0.4.0 accepts, would then fail for an hour.

**Test.** `TestForbiddenDeletionOfASourceLeavesTheKeyUnused`. It replaces a case of `TestCopyOfARejectedMergeGetsItsRejection`.

**Cost.** None.
