# Open: the only writer of a branch fails after a stall of the store

**Found by.** The known tester (a model).

**Symptom.** A client pushes, rolls back, and pushes again through a second instance during an outage of 3 s. Its own acknowledged pushes count as a
conflict, and it is told that nothing was changed.

**Cause.** The observed slot stops 16 round trips after the first upload, so that an abandoned push cannot renew it. Without a reply from the store in
that time it stays before the client's own pushes.

**Fix.** None. No order of messages tells an instance that was cut off whether a change preceded a request.

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`; its cases with earlier changes are expected failures.

**Rejected or wrong.** We dated the conflicting slot by its writer's timestamp, and confirmed that with the store's timestamps within 3 s. That fixed
the failure, but [let a stalled push revert a rollback](bug-store-clock-reverts-rollback.md), and was undone. A sync before every upload would cost
each push a round trip, and would accept every change during the stall.
