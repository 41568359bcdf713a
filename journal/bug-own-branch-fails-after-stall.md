# The only writer of a branch failed after a stall of the store

**Found by.** The known tester (a model).

**Symptom.** A client pushed, rolled back, and pushed again through a second instance during an outage of 3 s. Its own acknowledged pushes counted as
a conflict.

**Cause.** The observed slot stops 16 round trips after the first upload, so that an abandoned push cannot renew it. Without a reply from the store in
that time it stayed before the client's own pushes.

**Fix.** After such a rejection the author dates the conflicting slot, and moves the observed slot there if it preceded the request. Two checks must
agree. The slot's own timestamp must precede the arrival. The store's timestamps of that slot and of the rejection must confirm it within 3 s, which
bounds the effect of clock skew. To apply an abandoned push wrongly takes a stall, a close that never arrives, and a rollback within both 3 s and the
skew. If the writer's clock is ahead by more than the time between the two pushes, the push still fails cleanly.

**Test.** `TestStalledPushConflictsOnlyWithChangesAfterItsArrival`.

**Rejected or wrong.** No order of messages tells an instance that was cut off what preceded a request. A sync before every upload would cost each
push a round trip, and would accept every change during the stall.

**Cost.** Three reads and another upload, only after such a stall.
