# The only writer of a branch failed after a stall of the store (partly open)

**Found by.** The known tester (a model).

**Symptom.** A client pushed, rolled back, and pushed another commit through a second instance during an outage of 3 s. Its own acknowledged pushes counted as a
conflict, and it was told that nothing was changed.

**Cause.** The observed slot stops 16 round trips after the first upload, so that an abandoned push cannot renew it. Without a reply from the store in
that time it stayed before the client's own pushes.

**Fix.** The push now observes such a change if that cannot be its rollback: the repository lacks its commit, or no ref has left its old value. That needs no
clock. Neither its timestamp nor the store's clock may place the change after the arrival. A wrong clock can only admit a change as if the request had arrived that much later.

**What remains.** A push of a commit that was applied and rolled back in [about the last 2 s](stall-check-refuses-valid-writes.md) still fails cleanly. The instance gets the same replies as for a push that was repeated and rolled
back during the stall, which must not apply. Git [echoes nothing](resent-push-reverts-rollback.md) of its advertisement that could tell them apart.

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`; its case "earlier equal push" is an expected failure.

**Rejected or wrong.** Timestamps alone [let a stalled push revert a rollback](store-clock-reverts-rollback.md).

**Cost.** After such a rejection, a lookup and reads of the slots since the cached head.
